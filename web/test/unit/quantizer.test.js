import assert from "node:assert/strict";
import { test } from "node:test";

import { insertMaxQuantizer } from "../../dist/src/quantizer.js";
import { insertStartBitrate } from "../../dist/src/start-bitrate.js";

test("every VP8 format gets one line of parameters, with or without a start bitrate", () => {
  const [vp8, rtx] = ["a=rtpmap:96 VP8/90000\r\n", "a=fmtp:97 apt=96\r\n"];
  const expected = `${vp8}a=fmtp:96 x-google-max-quantization=63\r\n${rtx}`;
  assert.equal(insertMaxQuantizer(vp8 + rtx + vp8 + rtx), expected + expected);
  assert.equal(
    insertMaxQuantizer(insertStartBitrate(vp8, 900)),
    `${vp8}a=fmtp:96 x-google-start-bitrate=900;x-google-max-quantization=63\r\n`,
  );
});
