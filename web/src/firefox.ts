/** Selects the workarounds for behavior that no feature test reveals. */
export function isFirefox(): boolean {
  return typeof navigator !== "undefined" && navigator.userAgent.includes("Firefox/");
}
