import assert from "node:assert/strict";
import { test } from "node:test";

import { chooseCodec, isMobileDevice } from "../../dist/src/codecs.js";

const CONSTRAINED_BASELINE = "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f";

function setH264Parameters(sdpFmtpLine) {
  const side = { getCapabilities: () => ({ codecs: [{ mimeType: "video/VP8" }, { mimeType: "video/H264", sdpFmtpLine }] }) };
  Object.assign(globalThis, { RTCRtpSender: side, RTCRtpReceiver: side });
}

test("phones and tablets are told from computers", () => {
  const mac = "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15";
  for (const [userAgent, maxTouchPoints, expected] of [
    ["Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36", 5, true],
    ["Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) AppleWebKit/605.1.15", 5, true],
    [mac, 5, true],
    [mac, 0, false],
    ["Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36", 10, false],
  ]) {
    assert.equal(isMobileDevice({ userAgent, maxTouchPoints }), expected, userAgent);
  }
});

test("only a phone's camera defaults to H.264, and only in the form that a node forwards", () => {
  Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Android" }, configurable: true });
  const h264 = { codec: "h264", can_fall_back: true };
  setH264Parameters(CONSTRAINED_BASELINE);
  const choices = [["video"], ["screen"], ["audio"], ["video", "vp8"], ["screen", "h264"]];
  assert.deepEqual(
    choices.map(([kind, preferred]) => chooseCodec(kind, preferred)),
    [h264, {}, {}, {}, h264],
  );
  setH264Parameters(CONSTRAINED_BASELINE.replace("42e01f", "640c1f"));
  assert.deepEqual(chooseCodec("video", "h264"), {});
  assert.throws(() => chooseCodec("video", "av1"), /preferredCodec is "av1" for the kind video/);
  assert.throws(() => chooseCodec("audio", "vp8"), TypeError);
});
