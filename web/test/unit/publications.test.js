import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";

import { LocalTrack, Session } from "../../dist/src/index.js";
import { Publications } from "../../dist/src/publications.js";
import { saveMute } from "../../dist/src/saved-mute.js";

const storedValues = new Map();
const page = new EventTarget();
let isStorageFull;
let reloadCount = 0;

globalThis.addEventListener = page.addEventListener.bind(page);
globalThis.sessionStorage = {
  getItem: (key) => storedValues.get(key) ?? null,
  setItem(key, value) {
    if (isStorageFull && !storedValues.has(key)) throw new DOMException("storage is full", "QuotaExceededError");
    storedValues.set(key, value);
  },
};

beforeEach(() => {
  isStorageFull = false;
  saveMute("audio", false);
  storedValues.clear();
});

function createMicrophone(options) {
  return new LocalTrack({ kind: "audio", enabled: true }, options);
}

/** Returns publications with `tracks`. Their `changes` stay pending, and `sources` is what they send. */
function createPublications(...tracks) {
  const publications = new Publications({
    emit: () => {},
    submitChange: (change) => new Promise((resolve, reject) => publications.changes.push({ ...change, resolve, reject })),
    setSources: (sources) => (publications.sources = sources),
  });
  publications.changes = [];
  for (const track of tracks) publications.addTrack(track);
  return publications;
}

/** A new instance of the module has only what is in the storage. */
async function isMutedAfterReload(t) {
  t.mock.method(performance, "getEntriesByType", () => [{ type: "reload" }]);
  return (await import(`../../dist/src/saved-mute.js?${++reloadCount}`)).loadMute("audio");
}

for (const options of [{}, { muted: false }]) {
  test(`a mute applies to a track that was created earlier with ${JSON.stringify(options)}`, async (t) => {
    const [previous, next] = [createMicrophone(), createMicrophone(options)];
    const publications = createPublications(previous);
    publications.unpublishTrack(previous);
    publications.setMutedLocally(previous, true);
    publications.publishTrack(next);
    assert.deepEqual([publications.changes.at(-1).track.muted, publications.sources.size], [true, 0]);
    assert.equal(await isMutedAfterReload(t), true);
  });
}

test("a choice after a mute is kept", async (t) => {
  const previous = createMicrophone();
  const publications = createPublications(previous);
  publications.setMutedLocally(previous, true);
  publications.unpublishTrack(previous);
  publications.publishTrack(createMicrophone({ muted: false }));
  assert.equal(publications.sources.size, 1);
  assert.equal(await isMutedAfterReload(t), false);
});

for (const [pendingAction, expectedMuted] of Object.entries({ publish: true, unpublish: true, nothing: false })) {
  test(`while ${pendingAction} is pending, the mute of a microphone covers a second one: ${expectedMuted}`, async () => {
    const [previous, next] = [createMicrophone(), createMicrophone()];
    const publications = createPublications(previous);
    const published = publications.publishTrack(next);
    if (pendingAction !== "publish") await Promise.all([publications.changes[0].resolve(), published]);
    if (pendingAction === "unpublish") publications.unpublishTrack(previous);
    publications.setMutedLocally(previous, true);
    const isRequested = publications.changes.some((change) => change.action === "mute" && change.track_id === next.id);
    assert.deepEqual([next.muted, isRequested, !publications.sources.has(next.id)], Array(3).fill(expectedMuted));
  });
}

test("the option muted is saved before a join", async (t) => {
  createMicrophone({ muted: true });
  assert.equal(await isMutedAfterReload(t), true);
});

for (const staysFull of [true, false]) {
  test(`a mute survives a reload if the storage ${staysFull ? "is" : "was"} full`, async (t) => {
    isStorageFull = true;
    createPublications().setMutedLocally(createMicrophone(), true);
    isStorageFull = staysFull;
    page.dispatchEvent(new Event("pagehide"));
    assert.equal(await isMutedAfterReload(t), true);
  });
}

for (const leavesFirst of [true, false]) {
  test(`a session that ends ${leavesFirst ? "before" : "after"} the next join does not disable its source`, async () => {
    const track = createMicrophone({ muted: true });
    const previous = createPublications(track);
    const unmute = previous.unmuteTrack(track);
    if (leavesFirst) previous.removeAllTracks();
    createPublications(new LocalTrack(track.source, { muted: false }));
    previous.removeAllTracks();
    previous.changes[0].reject(new Error("outcome_unknown"));
    await assert.rejects(unmute);
    assert.equal(track.source.enabled, true);
  });
}

test("an argument that is not a track is rejected without an effect", async () => {
  const session = new Session();
  const source = { id: "source", kind: "audio", enabled: true };
  for (const method of ["publish", "unpublish", "setMuted", "setSubscribed"]) {
    await assert.rejects(session[method](source, true), /TypeError: track .*expected a (Local|Remote)Track/);
  }
  await assert.rejects(session.join({ urls: ["ws://node"], token: "token", tracks: [source] }), /expected a LocalTrack/);
  assert.equal(session.state, "connecting");
});

test("a rejected unmute does not undo a saved one", async () => {
  const track = createMicrophone({ muted: true });
  const publications = createPublications(track);
  const unmutes = [publications.unmuteTrack(track), publications.unmuteTrack(track)];
  publications.changes[0].resolve();
  publications.changes[1].reject(new Error("rate_limited"));
  await Promise.allSettled(unmutes);
  assert.equal(track.muted, false);
});

test("a track whose publish was rejected can be published again", async () => {
  const [track, publications] = [createMicrophone(), createPublications()];
  const rejected = publications.publishTrack(track);
  publications.changes[0].reject(new Error("rate_limited"));
  await assert.rejects(rejected);
  await Promise.all([publications.publishTrack(track), publications.changes[1]?.resolve()]);
  assert.equal(publications.sources.size, 1);
});

test("an unmuted track that is not published keeps the saved mute", async (t) => {
  const microphone = createMicrophone();
  createPublications(microphone).setMutedLocally(microphone, true);
  createMicrophone({ muted: false });
  assert.equal(await isMutedAfterReload(t), true);
});

for (const mutesFirst of [true, false]) {
  test(`a second device keeps its option if a published one is muted ${mutesFirst ? "before" : "during"} its publish`, () => {
    const [first, second] = [createMicrophone(), createMicrophone({ muted: false })];
    const publications = createPublications(first);
    if (mutesFirst) publications.setMutedLocally(first, true);
    publications.publishTrack(second);
    if (!mutesFirst) publications.setMutedLocally(first, true);
    assert.equal(second.muted, false);
  });
}

for (const mutesNext of [false, true]) {
  test(`an unmute that is saved after leave holds, ${mutesNext ? "but keeps a later mute" : "also for the next track"}`, async (t) => {
    const track = createMicrophone({ muted: true });
    const publications = createPublications(track);
    const unmute = publications.unmuteTrack(track);
    publications.removeAllTracks();
    if (mutesNext) createPublications().setMutedLocally(createMicrophone(), true);
    await Promise.all([publications.changes[0].resolve(), unmute]);
    assert.deepEqual([track.muted, await isMutedAfterReload(t)], [false, mutesNext]);
  });
}

for (const [name, endUnmute] of Object.entries({
  "a toggle": (publications, track) => publications.setMutedLocally(track, !track.muted),
  "a rejection": ({ changes }) => changes[0].reject(new Error("forbidden")),
  "another moderation": (publications, track) => publications.applyModeratorMute(track.id, true),
})) {
  test(`a queued unmute after a moderator's mute is visible but not sent, until ${name}`, async () => {
    const track = createMicrophone();
    const publications = createPublications(track);
    publications.applyModeratorMute(track.id, true);
    publications.unmuteTrack(track).catch(() => undefined);
    assert.deepEqual([track.muted, publications.sources.size], [false, 0]);
    await endUnmute(publications, track);
    assert.deepEqual([track.muted, publications.sources.size], [true, 0]);
  });
}

for (const [name, muteNextTrack] of Object.entries({
  "the option of a new track": () => createMicrophone({ muted: true }),
  "a disabled source in the next session": () => createPublications(new LocalTrack({ kind: "audio", enabled: false })),
})) {
  test(`an unmute that is saved after leave keeps a later mute by ${name}`, async (t) => {
    const track = createMicrophone({ muted: true });
    const publications = createPublications(track);
    const unmute = publications.unmuteTrack(track);
    publications.removeAllTracks();
    muteNextTrack();
    await Promise.all([publications.changes[0].resolve(), unmute]);
    assert.equal(await isMutedAfterReload(t), true);
  });
}

for (const unmutes of [false, true]) {
  test(`the next session sends a track that a moderator had muted only if it appears unmuted: ${unmutes}`, () => {
    const track = createMicrophone();
    const publications = createPublications(track);
    publications.applyModeratorMute(track.id, true);
    if (unmutes) publications.unmuteTrack(track);
    publications.removeAllTracks();
    assert.deepEqual([track.muted, createPublications(track).sources.size], [!unmutes, Number(unmutes)]);
  });
}

test("an unmute before the next join ends the previous room's moderator's mute", () => {
  const track = createMicrophone();
  const [previous, next] = [createPublications(track), createPublications()];
  previous.applyModeratorMute(track.id, true);
  previous.removeAllTracks();
  next.setMutedLocally(track, false);
  next.addTrack(track);
  assert.deepEqual([track.muted, next.sources.size], [false, 1]);
});

for (const [name, createNextTrack] of Object.entries({
  "the same source": ({ source, kind }) => new LocalTrack(source, { kind }),
  "another capture of the device": () => createMicrophone(),
})) {
  test(`a moderator's mute holds in the next room for ${name}, until the user unmutes`, async (t) => {
    const track = createMicrophone();
    const previous = createPublications(track);
    previous.applyModeratorMute(track.id, true);
    previous.removeAllTracks();
    const nextTrack = createNextTrack(track);
    const next = createPublications(nextTrack);
    assert.deepEqual([nextTrack.muted, next.sources.size, await isMutedAfterReload(t)], [true, 0, true]);
    await Promise.all([next.unmuteTrack(nextTrack), next.changes[0].resolve()]);
    assert.deepEqual([nextTrack.muted, next.sources.size, await isMutedAfterReload(t)], [false, 1, false]);
  });
}

test("a moderator's mute of a screen holds for a new track of the same capture", () => {
  const screen = new LocalTrack({ kind: "video", enabled: true }, { kind: "screen" });
  createPublications(screen).applyModeratorMute(screen.id, true);
  assert.equal(new LocalTrack(screen.source, { kind: "screen" }).muted, true);
});

test("a moderator's mute holds for a track that was created before it, for the next room", () => {
  const [track, nextTrack] = [createMicrophone(), createMicrophone()];
  createPublications(track).applyModeratorMute(track.id, true);
  createPublications().publishTrack(nextTrack);
  assert.equal(nextTrack.muted, true);
});

for (const isAccepted of [true, false]) {
  test(`an unmute that is pending at a moderator's mute takes effect only if the node accepts it: ${isAccepted}`, async () => {
    const track = createMicrophone();
    const publications = createPublications(track);
    const unmute = publications.unmuteTrack(track);
    publications.applyModeratorMute(track.id, true);
    if (isAccepted) publications.applyModeratorMute(track.id, false);
    publications.changes[0][isAccepted ? "resolve" : "reject"]();
    await Promise.allSettled([unmute]);
    assert.deepEqual([track.muted, publications.sources.size], [!isAccepted, Number(isAccepted)]);
  });
}

function createSource(kind = "audio") {
  return { kind, enabled: true, readyState: "live", getSettings: () => ({}) };
}

test("a mute while a replacement is pending covers the new source, and the last replacement stays", async () => {
  const [track, slowSource, lastSource] = [new LocalTrack(createSource()), createSource(), createSource()];
  const publications = createPublications(track);
  let resolveSlowSource;
  const slow = track.replaceSource(new Promise((resolve) => (resolveSlowSource = resolve)));
  const last = track.replaceSource(lastSource);
  publications.setMutedLocally(track, true);
  await last;
  await Promise.all([resolveSlowSource(slowSource), slow]);
  assert.equal(track.source, lastSource);
  assert.deepEqual([lastSource.enabled, publications.sources.size], [false, 0]);
});

test("a source that cannot replace the current one is rejected without an effect", async () => {
  const track = new LocalTrack(createSource());
  const [publications, { source }] = [createPublications(track), track];
  for (const invalid of [undefined, createSource("video"), { ...createSource(), readyState: "ended" }]) {
    await assert.rejects(track.replaceSource(invalid), /TypeError: .*expected a live audio track/);
  }
  assert.equal(publications.sources.get(track.id).source, source);
});

test("an ended source is unpublished only once its replacement has failed", async () => {
  const track = new LocalTrack({ ...createSource(), readyState: "ended" });
  const publications = createPublications(track);
  const replaced = track.replaceSource(Promise.reject(new Error("NotAllowedError")));
  publications.pollSources();
  assert.equal(publications.changes.length, 0);
  await assert.rejects(replaced, /NotAllowedError/);
  publications.pollSources();
  assert.equal(publications.changes[0].action, "unpublish");
});

test("a new track follows its demand only after the browser's first probes", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const camera = new LocalTrack({ kind: "video", enabled: true, getSettings: () => ({}) });
  const publications = createPublications(camera);
  const getDemandAt = (time) => {
    now = time;
    publications.pollSources();
    return publications.sources.get(camera.id).layerDemand?.layerCount;
  };
  publications.setLayerDemand(camera.id, { layerCount: 1, omitted: 0 });
  assert.deepEqual([getDemandAt(1900), getDemandAt(2000)], [undefined, 1]);
  publications.setLayerDemand(camera.id, { layerCount: 2, omitted: 0 });
  assert.equal(getDemandAt(2000), 2);
});
