// Tries every way to stop media or a session in every state of a session, and compares the result with a model.

/* global calls */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

/** How long the final result must last, so that a canceled operation has the time to take effect wrongly. */
const OBSERVATION_MS = 500;
/** Below the resume window, so that an expiry cannot pass for a leave. */
const RESULT_TIMEOUT_MS = 20_000;

/**
 * A session gets into a state by joining if `isJoined`, then losing the nodes' messages if `isCutOff`, and then running
 * `action`. The stop follows in the same task, unless the state has a `peer` to wait for.
 */
const STATES = {
  new: {},
  dialing: { action: "join" },
  "waiting for its welcome": { isCutOff: true, action: "join", peer: "audible" },
  connected: { isJoined: true },
  reconnecting: { isJoined: true, isCutOff: true },
  leaving: { isJoined: true, isCutOff: true, action: "leave" },
  closed: { isJoined: true, action: "close" },
};

/** `peer` is what the other participant sees in the end. */
const STOPS = {
  leave: { isSending: false, isPlaying: false, peer: "left", endCode: "session_left" },
  close: { isSending: false, isPlaying: false, peer: "reconnecting", endCode: "closed" },
  mute: { isSending: false, isPlaying: true, peer: "muted" },
  unpublish: { isSending: false, isPlaying: true, peer: "unpublished" },
  stopSource: { isSending: false, isPlaying: true, peer: "unpublished" },
  unsubscribe: { isSending: true, isPlaying: false, peer: "audible" },
};

/** Leaves out the stops whose track the session has never had. */
function listStops({ isJoined, action }) {
  return Object.keys(STOPS).filter((name) => isJoined || (name !== "unsubscribe" && (name !== "unpublish" || action)));
}

function predictResult(state, stopName) {
  const stop = STOPS[stopName];
  const earlierStop = STOPS[state.action];
  const hadMedia = Boolean(state.isJoined && !earlierStop);
  const { isSending, isPlaying, peer } = earlierStop ?? stop;
  // A close does not wait for a pending leave, which takes effect nevertheless.
  const { endCode = null } = stopName === "close" ? stop : (earlierStop ?? stop);
  const peerAfterCanceledJoin = state.peer ? "left" : "never joined";
  return {
    immediate: { isSending: hadMedia && stop.isSending, isPlaying: hadMedia && stop.isPlaying },
    final: { isSending, isPlaying, state: endCode ? "ended" : "connected", endCode, pendingCount: 0 },
    peer: endCode && !state.isJoined ? peerAfterCanceledJoin : peer,
  };
}

const fixture = useFixture();

/** A page with one call for each of `names`, each in its own room. */
class CallPage {
  static async open(identity, names, relay) {
    const options = {};
    for (const name of names) {
      const { token, urls } = await fixture.cluster.fetchCredentials(`${fixture.room}-${name}`, identity);
      options[name] = { token, urls: urls.map((url) => relay?.rewriteUrls(url) ?? url) };
    }
    const page = await fixture.openPage(fixture.site.url);
    await page.evaluate(async (options) => {
      const { Call } = await import("/test/support/call.js");
      globalThis.calls = Object.keys(options).map((name) => [name, new Call(options[name])]);
    }, options);
    return Object.assign(new CallPage(), { page, names });
  }

  startAction(action) {
    return this.page.evaluate((action) => calls.forEach(([, call]) => call.startAction(action)), action);
  }

  /** Runs `action`, if any, and each call's stop in one task. Returns each call's media at the end of that task. */
  stopCalls(action) {
    return this.page.evaluate((action) => {
      for (const [name, call] of calls) {
        if (action) call.startAction(action);
        call.startAction(name);
      }
      return Object.fromEntries(calls.map(([name, call]) => [name, call.describeMedia()]));
    }, action);
  }

  mapNames(getValue) {
    return Object.fromEntries(this.names.map((name) => [name, getValue(name)]));
  }

  /** Waits until the `method` of every call returns `getExpected(name)`. */
  async waitForResults(method, getExpected) {
    const expected = this.mapNames(getExpected);
    const getResults = () =>
      this.page.evaluate((method) => Object.fromEntries(calls.map(([name, call]) => [name, call[method]()])), method);
    let results;
    const isExpected = async () => isDeepStrictEqual((results = await getResults()), expected);
    await waitUntil(method, isExpected, RESULT_TIMEOUT_MS).catch(() => assert.deepEqual(results, expected));
  }
}

for (const [stateName, state] of Object.entries(STATES)) {
  test(`every stop takes effect in a session that is ${stateName}`, async () => {
    const names = listStops(state);
    const relay = await fixture.startRelay();
    const [tutor, student] = [await CallPage.open("tutor", names), await CallPage.open("student", names, relay)];
    const active = { isSending: true, isPlaying: true, state: "connected", endCode: null, pendingCount: 0 };
    await tutor.startAction("join");
    await tutor.waitForResults("describeSession", () => ({ ...active, isPlaying: false }));

    if (state.isJoined) {
      await student.startAction("join");
      await student.waitForResults("describeSession", () => active);
    }
    const releaseMessages = state.isCutOff ? relay.holdNodeMessages() : undefined;
    if (state.isJoined && state.isCutOff) {
      await student.waitForResults("describeSession", () => ({ ...active, state: "reconnecting" }));
    }
    if (state.peer) {
      await student.startAction(state.action);
      await tutor.waitForResults("describePeer", () => state.peer);
    }

    const immediateResults = await student.stopCalls(state.peer ? undefined : state.action);
    assert.deepEqual(
      immediateResults,
      student.mapNames((name) => predictResult(state, name).immediate),
    );
    releaseMessages?.();
    if (state === STATES.new) await student.startAction("join");
    for (const delayMs of [0, OBSERVATION_MS]) {
      await sleep(delayMs);
      await student.waitForResults("describeSession", (name) => predictResult(state, name).final);
      await tutor.waitForResults("describePeer", (name) => predictResult(state, name).peer);
    }
    assert.deepEqual([...tutor.page.errors, ...student.page.errors], []);
  });
}
