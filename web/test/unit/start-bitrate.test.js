import assert from "node:assert/strict";
import { test } from "node:test";

import { adjustStartBitrate, insertStartBitrate } from "../../dist/src/start-bitrate.js";

test("the start bitrate follows large changes of the estimate, within its limits", () => {
  let startKbps = 300;
  const estimatesKbps = [100, 400, 700, 600, 900, 1100, 8000, 1200, 500, 50];
  assert.deepEqual(
    estimatesKbps.map((estimateKbps) => (startKbps = adjustStartBitrate(startKbps, estimateKbps))),
    [300, 300, 700, 700, 700, 1100, 1500, 1500, 500, 300],
  );
});

test("every video section gets the start bitrate", () => {
  const [audio, video] = ["a=rtpmap:111 opus/48000/2\r\n", "a=rtpmap:96 VP8/90000\r\n"];
  const expectedVideo = `${video}a=fmtp:96 x-google-start-bitrate=900\r\n`;
  assert.equal(insertStartBitrate(video + audio + video, 900), expectedVideo + audio + expectedVideo);
});

test("an H.264 section gets the start bitrate among its own parameters", () => {
  const formats = "a=rtpmap:108 H264/90000\r\na=fmtp:108 packetization-mode=1;profile-level-id=42e01f";
  const rtx = "\r\na=fmtp:109 apt=108\r\n";
  assert.equal(insertStartBitrate(formats + rtx, 1500), `${formats};x-google-start-bitrate=1500${rtx}`);
});
