import assert from "node:assert/strict";
import { test } from "node:test";

import { MediaDriver } from "../../dist/src/media.js";
import { Negotiator } from "../../dist/src/negotiator.js";

globalThis.RTCPeerConnection = class extends EventTarget {};

for (const [userAgent, expectedCount] of Object.entries({ "Chrome/156.0": 1, "Firefox/153.0": 0 })) {
  test(`a disconnected path gets ${expectedCount} ICE restarts in ${userAgent}`, (t) => {
    Object.defineProperty(globalThis, "navigator", { value: { userAgent }, configurable: true });
    const resume = t.mock.method(Negotiator.prototype, "resumeNegotiation", () => new Promise(() => {}));
    const driver = new MediaDriver({ handleError: assert.fail, handleInput: assert.fail });
    driver.applyEffect({ type: "openTransport", transportId: 1, iceServers: [] });
    driver.applyEffect({ type: "restartIce", transportId: 1 });
    assert.equal(resume.mock.callCount(), expectedCount);
  });
}
