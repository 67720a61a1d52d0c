import assert from "node:assert/strict";
import { test } from "node:test";

import { RoomView } from "../../dist/src/room-view.js";

globalThis.MediaStream = class {
  addTrack() {}
  removeTrack() {}
};

function buildRoster(isSubscribed) {
  const alice = { identity: "alice", auto_subscribe: isSubscribed };
  const bob = { identity: "bob", tracks: [{ id: "camera", kind: "video" }] };
  return { participants: new Map(Object.entries({ alice, bob })) };
}

test("a track has its receiver only while subscribed, and other events do not reroute it", async (t) => {
  const findReceiver = t.mock.fn(() => ({ track: {}, getStats: () => "statistics" }));
  const view = new RoomView(() => {}, findReceiver);
  view.loadRoster(buildRoster(true), "alice");
  for (const [type, isSubscribed] of Object.entries({ muted: true, unsubscribed: false, subscribed: true })) {
    view.applyEvent({ type, identity: "alice" }, buildRoster(isSubscribed));
    assert.equal(await view.tracks.get("camera").getStats(), isSubscribed ? "statistics" : undefined);
  }
  assert.equal(findReceiver.mock.callCount(), 2);
});
