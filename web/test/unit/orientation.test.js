import assert from "node:assert/strict";
import { test } from "node:test";

import { selectUplinkOrientation } from "../../dist/src/orientation.js";

const EXTENSION = "a=extmap:13 urn:3gpp:video-orientation\r\n";
const buildOffer = (uplinkLines) => `v=0\r\nm=video 9\r\n${EXTENSION}a=recvonly\r\nm=video 9\r\n${uplinkLines}a=sendonly\r\n`;

for (const [userAgent, expectedLines] of [
  ["Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 Chrome/156.0.0.0 Safari/537.36", EXTENSION],
  ["Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 Chrome/156.0.0.0 Mobile Safari/537.36", ""],
  ["Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 CriOS/156.0 Mobile/15E148 Safari/604.1", ""],
  ["Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 Version/26.0 Safari/605.1.15", ""],
]) {
  test(`an uplink ${expectedLines ? "keeps" : "loses"} the orientation extension in ${userAgent}`, () => {
    assert.equal(selectUplinkOrientation(buildOffer(EXTENSION), userAgent), buildOffer(expectedLines));
  });
}
