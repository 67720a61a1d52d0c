/** Returns the unverified `room` claim of the JWT `token`, or "" if it is malformed. */
export function readRoomClaim(token: string): string {
  const { room } = readClaims(token);
  return typeof room === "string" ? room : "";
}

/** Returns the unverified `iat` claim of the JWT `token`, or 0 if it is malformed. */
export function readIssueTime(token: string): number {
  const { iat } = readClaims(token);
  return typeof iat === "number" ? iat : 0;
}

function readClaims(token: string): Record<string, unknown> {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(payload, (character) => character.charCodeAt(0));
    return { ...(JSON.parse(new TextDecoder().decode(bytes)) as object) };
  } catch {
    return {};
  }
}
