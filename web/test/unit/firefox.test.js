// These tests model the behavior that was observed in Firefox 153.

import assert from "node:assert/strict";
import { test } from "node:test";

import { RemoteTrackHandle } from "../../dist/src/remote-track.js";
import { recordOfferedSsrc } from "../../dist/src/reused-receiver.js";
import { Uplink } from "../../dist/src/uplink.js";

Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Mozilla/5.0 Gecko/20100101 Firefox/153.0" } });

globalThis.document = new EventTarget();
globalThis.ResizeObserver = globalThis.IntersectionObserver = class {
  observe() {}
  disconnect() {}
};

/** Renders a video track only if it is added to an empty stream. */
globalThis.MediaStream = class {
  #tracks = new Set();
  addTrack(track) {
    if (this.#tracks.size === 0) this.renderedTrack = track;
    this.#tracks.add(track);
  }
  removeTrack(track) {
    this.#tracks.delete(track);
  }
  getTracks() {
    return [...this.#tracks];
  }
};

function createReceiver() {
  const receiver = {
    track: { kind: "video" },
    sources: [{ source: 7, rtpTimestamp: 1 }],
    getSynchronizationSources: () => receiver.sources,
  };
  return receiver;
}

function attachTrack(id) {
  const track = new RemoteTrackHandle(id, "video", {}, () => {});
  return [track, track.attach({ setAttribute() {}, addEventListener() {}, async play() {} }).srcObject];
}

test("an element renders the next link's video", () => {
  const [track, stream] = attachTrack("camera");
  const [first, second] = [createReceiver(), createReceiver()];
  track.setReceivers([first, second]);
  track.setReceivers([second, first]);
  assert.equal(stream.renderedTrack, second.track);
});

test("a reused receiver is shown only after a frame of its new track", () => {
  const [[screen], [camera, stream], receiver] = [attachTrack("screen"), attachTrack("camera"), createReceiver()];
  screen.setReceivers([receiver]);
  screen.dispose();
  recordOfferedSsrc(receiver, 8);
  for (receiver.sources of [receiver.sources, receiver.sources, [{ source: 7, rtpTimestamp: 5 }], []]) {
    camera.setReceivers([receiver]);
    assert.deepEqual(stream.getTracks(), []);
  }
  receiver.sources = [{ source: 8, rtpTimestamp: 2 }];
  camera.setReceivers([receiver]);
  assert.deepEqual(stream.getTracks(), [{ kind: "video", enabled: true }]);
});

test("only an active sender has the microphone", async () => {
  const sender = { track: null, getParameters: () => ({ encodings: [] }), replaceTrack: (track) => (sender.track = track) };
  const microphone = { kind: "audio" };
  const uplink = new Uplink({ addTransceiver: () => ({ sender, receiver: { track: { kind: "audio" } } }) }, "audio");
  await uplink.setTrack({ source: microphone, kind: "audio" });
  for (const isActive of [false, true, false]) {
    await uplink.setActive(isActive, false);
    assert.equal(sender.track, isActive ? microphone : null);
  }
});

test("a reused audio receiver plays only after its jitter buffer has drained", (context) => {
  const clock = context.mock.method(performance, "now", () => 0);
  const [[previous], [next, stream], receiver] = [attachTrack("previous"), attachTrack("next"), createReceiver()];
  receiver.track.kind = "audio";
  previous.setReceivers([receiver]);
  next.setReceivers([receiver]);
  assert.equal(stream.getTracks().length, 0);
  clock.mock.mockImplementation(() => 1000);
  next.setReceivers([receiver]);
  assert.equal(stream.getTracks().length, 1);
});
