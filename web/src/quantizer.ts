/** Lets Chromium encode a large change, such as a new slide, in fewer bytes. Later frames refine it. */

/** VP8's maximum. With Chromium's own 56, a slide is a third larger. See journal/decisions/slides-on-a-small-link.md. */
const PARAMETER = "x-google-max-quantization=63";

/** Changes a node's SDP. Cameras get the parameter too, because bundled sections must agree on a payload type. */
export function insertMaxQuantizer(sdp: string): string {
  return sdp.replace(
    /^(a=rtpmap:(\d+) VP8\/90000\r\n)(?:a=fmtp:\2 (.*)\r\n)?/gm,
    (_, rtpmap: string, type: string, others?: string) => `${rtpmap}a=fmtp:${type} ${others ? `${others};` : ""}${PARAMETER}\r\n`,
  );
}
