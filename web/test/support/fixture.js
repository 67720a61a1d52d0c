import { randomUUID } from "node:crypto";
import { after, afterEach, before } from "node:test";

import { launchBrowser, openPage } from "./browser.js";
import { DevCluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { Relay } from "./relay.js";
import { startSite } from "./site.js";

/** A cluster, a browser, and the pages of one room at a time. */
export class Fixture {
  room = randomUUID();
  /** Flags of `rsfu dev`, if they are set before `start`. */
  devArguments = [];
  /** Defaults for the options of `joinRoom`. */
  joinOptions = {};
  #pages = [];
  #relays = [];
  #chromiumArguments;

  constructor(chromiumArguments) {
    this.#chromiumArguments = chromiumArguments;
  }

  async start(...nodeArguments) {
    this.site = await startSite();
    this.cluster = await DevCluster.startWith(this.devArguments, nodeArguments);
    this.browser = await launchBrowser(this.#chromiumArguments);
  }

  async stop() {
    await Promise.all([this.browser?.close(), this.cluster?.stop(), this.site?.stop()]);
  }

  /** Closes every page and relay, and continues with a new room. */
  async resetRoom() {
    this.room = randomUUID();
    for (const page of this.#pages.splice(0)) await page.browserContext().close();
    for (const relay of this.#relays.splice(0)) relay.stop();
  }

  async startRelay() {
    const relay = await Relay.start((await this.cluster.fetchCredentials(this.room, "relay")).urls);
    this.#relays.push(relay);
    return relay;
  }

  async openPage(url) {
    const page = await openPage(this.browser, url);
    this.#pages.push(page);
    return page;
  }

  async openParticipant() {
    const participant = new Participant(await this.openPage(this.site.url));
    await participant.loadApplication();
    return participant;
  }

  /** Joins in a new page, through `relay` if there is one. */
  async joinRoom(identity, { relay, ...options } = {}) {
    const participant = await this.openParticipant();
    const { token, urls } = await this.cluster.fetchCredentials(this.room, identity);
    await participant.join({ token, urls: urls.map((url) => relay?.rewriteUrls(url) ?? url), ...this.joinOptions, ...options });
    return participant;
  }

  /** Returns a tutor and a student who play each other's audio and video. */
  async joinPair(studentOptions) {
    const pair = [await this.joinRoom("tutor"), await this.joinRoom("student", studentOptions)];
    await waitForPairPlayback(pair);
    return pair;
  }
}

export function waitForPairPlayback(pair) {
  return Promise.all(pair.map((participant) => participant.waitForPlayback(2)));
}

/** Returns a fixture that runs for the tests of the calling file. */
export function useFixture(...nodeArguments) {
  const fixture = new Fixture();
  before(() => fixture.start(...nodeArguments));
  afterEach(() => fixture.resetRoom());
  after(() => fixture.stop());
  return fixture;
}
