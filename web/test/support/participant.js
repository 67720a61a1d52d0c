/* global application */

import assert from "node:assert/strict";

import { waitUntil } from "./wait.js";

/** More frames, or polls of audio, than a jitter buffer could still hold from before the wait. */
const MIN_PROGRESS_COUNT = 10;

/** Drives one page that runs application.js. */
export class Participant {
  constructor(page) {
    this.page = page;
  }

  async loadApplication() {
    await this.page.evaluate(async () => {
      globalThis.application = new (await import("/test/support/application.js")).Application();
    });
  }

  join(options) {
    return this.page.evaluate((options) => application.join(options), {
      kinds: ["audio", "video"],
      timeoutMs: 60_000,
      ...options,
    });
  }

  getRecord() {
    return this.page.evaluate(() => application.record);
  }

  /** Returns how many transports the session has used. */
  async countTransports() {
    return new Set((await this.getRecord()).attachments.map(({ transportId }) => transportId)).size;
  }

  getStandbyName() {
    return this.page.evaluate(() => application.standbyName);
  }

  countConnections() {
    return this.page.evaluate(() => application.connections.length);
  }

  /** Returns the index of the RTCPeerConnection that sends, in the order of creation. */
  getSendingIndex() {
    return this.page.evaluate(() => application.connections.indexOf(application.listSendingConnections()[0]));
  }

  /** A headless page is never in the background, so this imposes one of Chromium's wake-up intervals on its timers. */
  throttleTimers(intervalMs) {
    return this.page.evaluate((intervalMs) => {
      const setExactTimeout = setTimeout;
      globalThis.setTimeout = (callback, delayMs) =>
        setExactTimeout(callback, delayMs + intervalMs - ((performance.now() + delayMs) % intervalMs));
    }, intervalMs);
  }

  /** Sets the CSS declarations of every video element, now and later. */
  setVideoStyle(declarations) {
    return this.page.evaluate((rule) => void (document.querySelector("style").textContent = rule), `video { ${declarations} }`);
  }

  /** Returns the RTP stream ids of the layers of `kind` that are encoded. */
  listActiveRids(kind) {
    return this.page.evaluate((kind) => {
      const senders = application.connections.flatMap((connection) => connection.getSenders());
      const ownSenders = senders.filter(({ track }) => track === application.localTracks[kind].source);
      return ownSenders.flatMap((sender) => sender.getParameters().encodings).flatMap(({ rid, active }) => (active ? rid : []));
    }, kind);
  }

  getInboundStats(kind) {
    return this.page.evaluate((kind) => application.findPlayer(kind).getInboundStats(), kind);
  }

  waitForSelectedCandidate() {
    return waitUntil("a pair is selected", () => this.page.evaluate(() => application.getSelectedCandidate()));
  }

  describePlayback(startTime) {
    return this.page.evaluate((startTime) => application.describePlayback(startTime), startTime);
  }

  /** Waits until the session is connected and exactly `trackCount` elements play new media. */
  async waitForPlayback(trackCount, timeoutMs) {
    const startTime = Date.now();
    let playback, record;
    await waitUntil(
      `${trackCount} tracks play`,
      async () => {
        [playback, record] = [await this.describePlayback(startTime), await this.getRecord()];
        const isPlaying = playback.length === trackCount && playback.every((track) => track.progressCount >= MIN_PROGRESS_COUNT);
        return isPlaying && record.states.at(-1) === "connected";
      },
      timeoutMs,
    ).catch((error) => assert.fail(`${error.message}: ${JSON.stringify({ playback, errors: this.page.errors, ...record })}`));
  }

  waitForStandby() {
    const hasStandby = () =>
      application.connections.filter(({ connectionState }) => connectionState === "connected").length === 2;
    return waitUntil("the standby is connected", () => this.page.evaluate(hasStandby)).catch(async (error) => {
      const states = await this.page.evaluate(() =>
        application.connections.map((each) => [each.connectionState, each.iceGatheringState, each.signalingState].join("/")),
      );
      assert.fail(`${error.message}: ${JSON.stringify({ states, ...(await this.getRecord()) })}`);
    });
  }

  /** Chromium measures the energy after it has applied the volume, which is 0 for a track that no element plays. */
  async waitForSound() {
    const { totalAudioEnergy: startEnergy = 0 } = await this.getInboundStats("audio");
    await waitUntil("audio is audible", async () => (await this.getInboundStats("audio")).totalAudioEnergy > startEnergy + 0.001);
  }

  waitForEpochAfter(epoch) {
    return waitUntil("the room has moved", async () => (await this.getRecord()).attachments.at(-1).epoch > epoch);
  }

  /** Waits for a room event that has every field of `expectedFields`. */
  waitForEvent(expectedFields) {
    const matches = (event) => Object.entries(expectedFields).every(([name, value]) => event[name] === value);
    return waitUntil(`an event has ${JSON.stringify(expectedFields)}`, async () => (await this.getRecord()).events.some(matches));
  }

  /** Asserts that the page kept its session and its track objects, had no error, sent on one link at a time, and saw nobody leave. */
  async assertContinuity() {
    const { attachments, events, warnings, publishedTrackIds } = await this.getRecord();
    const removals = events.filter(({ type }) => ["left", "replaced", "unpublished"].includes(type));
    assert.deepEqual([...this.page.errors, ...warnings, ...removals], []);
    assert.equal(new Set(attachments.map(({ sessionId }) => sessionId)).size, 1);
    assert.equal(new Set(publishedTrackIds).size, publishedTrackIds.length);
  }
}
