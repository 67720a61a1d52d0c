import assert from "node:assert/strict";
import { test } from "node:test";

import { RoomView } from "../../dist/src/room-view.js";
import { applyEvent, createRoster } from "../../dist/src/state/roster.js";

let streamTracks;
globalThis.MediaStream = class {
  #tracks = (streamTracks = new Set());
  getTracks = () => [...this.#tracks];
  addTrack = (track) => this.#tracks.add(track);
  removeTrack = (track) => this.#tracks.delete(track);
};

function createReceiver(kind) {
  const track = { kind, muted: false, clone: () => ({ original: track, stop: () => {} }) };
  return { track, getSynchronizationSources: () => [] };
}

function buildRoster({ kind, isSubscribed = true, muted = false, isPublished = true }) {
  const alice = { identity: "alice", auto_subscribe: isSubscribed };
  const bob = { identity: "bob", tracks: isPublished ? [{ id: "device", kind, muted }] : [] };
  return { participants: new Map(Object.entries({ alice, bob })), room: {} };
}

test("a track has its receiver only while subscribed, and other events do not reroute it", (context) => {
  const receiver = createReceiver("video");
  const listReceivers = context.mock.fn(() => [receiver]);
  const view = new RoomView(() => {}, listReceivers);
  view.loadRoster(buildRoster({ kind: "video" }), "alice");
  for (const [type, isSubscribed] of Object.entries({ muted: true, unsubscribed: false, subscribed: true })) {
    view.applyEvent({ type, identity: "alice" }, buildRoster({ kind: "video", isSubscribed }));
    assert.equal(view.tracks.get("device").mediaStreamTrack?.original, isSubscribed ? receiver.track : undefined);
  }
  assert.equal(listReceivers.mock.callCount(), 2);
});

for (const [kind, expectedCount] of Object.entries({ audio: 2, video: 1 })) {
  test(`${kind} plays from ${expectedCount} of 2 links, and from none that the roster forbids`, () => {
    const receivers = [createReceiver(kind), createReceiver(kind)];
    const view = new RoomView(
      () => {},
      (_, isMuted) => (isMuted ? receivers.slice(1) : receivers),
    );
    view.loadRoster(buildRoster({ kind }), "alice");
    const assertPlaying = (identity, state, enabled, trackCount) => {
      view.applyEvent({ identity }, buildRoster({ kind, ...state }));
      assert.deepEqual([receivers.map(({ track }) => track.enabled), streamTracks.size], [enabled, trackCount]);
    };
    assertPlaying("bob", { muted: true }, [false, true], 1);
    assertPlaying("bob", {}, [true, true], expectedCount);
    assertPlaying("alice", { isSubscribed: false }, [false, false], 0);
    assertPlaying("alice", {}, [true, true], expectedCount);
    assertPlaying("bob", { isPublished: false }, [false, false], 0);
  });
}

for (const laterPausedIds of [["device"], []]) {
  test(`a track follows the last pause before its event, which lists ${JSON.stringify(laterPausedIds)}`, () => {
    const view = new RoomView(
      () => {},
      () => [],
    );
    view.loadRoster(buildRoster({ kind: "video", isPublished: false }), "alice");
    view.setPausedTracks(["device"]);
    view.setPausedTracks(laterPausedIds);
    view.applyEvent({ type: "published", identity: "bob" }, buildRoster({ kind: "video" }));
    assert.equal(view.tracks.get("device").paused, laterPausedIds.length > 0);
  });
}

test("listeners see all of an attribute change, and the recording mark", () => {
  const seen = [];
  const view = new RoomView((name) =>
    seen.push([name, view.participants.get("bob")?.attributes.hand, view.attributes.spotlight]),
  );
  const participants = [
    { identity: "alice", attributes: { role: "tutor" } },
    { identity: "bob", attributes: { hand: "up" } },
  ];
  let roster = createRoster(1, participants, { recording: true });
  view.loadRoster(roster, "alice");
  assert.deepEqual(
    seen.splice(0).map(([name]) => name),
    ["participantJoined", "profileChanged", "recordingChanged"],
  );
  assert.equal(view.profile.attributes.role, "tutor");
  assert.equal(view.profile.attributes.constructor, undefined);

  const change = { room: { spotlight: "bob" }, participants: { bob: { hand: "", name: "Robert" } } };
  for (const fields of [
    { type: "attributes", attributes: change },
    { type: "attributes", attributes: change },
    { type: "recording" },
  ]) {
    const event = { sequence: roster.sequence + 1, identity: "", ...fields };
    view.applyEvent(event, (roster = applyEvent(roster, event)));
  }
  assert.deepEqual(
    seen,
    ["roomAttributesChanged", "participantUpdated", "recordingChanged"].map((name) => [name, undefined, "bob"]),
  );
  assert.equal(view.participants.get("bob").name, "Robert");
  assert.equal(view.isRecording, false);
});

test("a selection pauses the other unmuted subscriptions of its media, also those that unmute later", () => {
  const view = new RoomView(
    () => {},
    () => [],
  );
  view.loadRoster(buildRoster({ kind: "audio", muted: true }), "alice");
  const track = view.tracks.get("device");
  view.setPausedTracks([], { audio: ["other"] });
  assert.equal(track.paused, false);
  view.applyEvent({ identity: "bob" }, buildRoster({ kind: "audio" }));
  assert.equal(track.paused, true);
  view.setPausedTracks([], { audio: ["device"], video: ["other"] });
  assert.equal(track.paused, false);
  view.setPausedTracks([], { audio: ["other"] });
  view.applyEvent({ identity: "alice" }, buildRoster({ kind: "audio", isSubscribed: false }));
  assert.equal(track.paused, false);
});

test("a change of groups stops the other groups' media before any listener runs, and keeps the subscription", () => {
  const receiver = createReceiver("audio");
  const observed = [];
  const observe = (event) => observed.push(`${event} ${view.tracks.get("device")?.mediaStreamTrack !== undefined}`);
  const view = new RoomView(observe, () => [receiver]);
  let roster = { ...buildRoster({ kind: "audio" }), sequence: 0 };
  view.loadRoster(roster, "alice");
  const assign = (identity, group) => {
    const event = { sequence: roster.sequence + 1, type: "groups", identity: "", group_changes: [{ identity, group }] };
    observed.length = 0;
    view.applyEvent(event, (roster = applyEvent(roster, event)));
    return observed;
  };
  assert.deepEqual(assign("alice", "red"), ["groupChanged false", "participantUpdated false", "trackUpdated false"]);
  assert.equal(view.tracks.get("device").subscribed, true);
  assert.equal(view.messageGroup, "red");
  assert.deepEqual(assign("__proto__", "red"), []);
  assert.deepEqual(assign("bob", "*"), ["participantUpdated true", "trackUpdated true"]);
  for (const identity of ["alice", "bob", "__proto__"]) assign(identity, "main");
  assert.equal(view.messageGroup, undefined);
});
