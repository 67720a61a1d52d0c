/** Decides whether a publisher's frames carry their rotation, or have their pixels turned before they are encoded. */

const ORIENTATION_PATTERN = /^a=extmap:\S+ urn:3gpp:video-orientation\r\n/m;

/**
 * Safari and Chromium on Android turn the pixels of a camera's frames unless the extension is negotiated. Those are
 * upright for every subscriber, even in Firefox, which ignores the extension. Elsewhere Chromium drops such frames.
 */
function turnsPixels(userAgent: string): boolean {
  return userAgent.includes("Android") || (userAgent.includes("AppleWebKit") && !userAgent.includes("Chrome/"));
}

/** Returns the text of a local offer for the node. In a browser that turns pixels, its uplinks lack the extension. */
export function selectUplinkOrientation(sdp: string, userAgent: string): string {
  if (!turnsPixels(userAgent)) return sdp;
  const isUplink = (section: string) => /^a=sendonly/m.test(section);
  return sdp
    .split(/^(?=m=)/m)
    .map((section) => (isUplink(section) ? section.replace(ORIENTATION_PATTERN, "") : section))
    .join("");
}
