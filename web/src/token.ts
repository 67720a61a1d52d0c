/** Returns the unverified `room` claim of the JWT `token`, or "" if it is malformed. */
export function readRoomClaim(token: string): string {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(payload, (character) => character.charCodeAt(0));
    const { room } = JSON.parse(new TextDecoder().decode(bytes)) as { room?: unknown };
    return typeof room === "string" ? room : "";
  } catch {
    return "";
  }
}
