/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

/** Does what Chromium does when the system suspends. */
function closePeerConnections({ page }) {
  return page.evaluate(() => application.connections.forEach((connection) => connection.close()));
}

test("the same elements play after the browser closes its peer connections, with or without its sockets", async () => {
  const relay = await fixture.startRelay();
  const pair = await fixture.joinPair({ relay });
  for (const losesSockets of [false, true]) {
    await pair[1].waitForStandby();
    if (losesSockets) relay.changeAddress();
    await closePeerConnections(pair[1]);
    await waitForPairPlayback(pair);
  }
  for (const participant of pair) await participant.assertContinuity();
});

test("a peer connection that the browser closes during an offer causes no warning", async () => {
  const pair = await fixture.joinPair({ standby: false });
  await pair[1].page.evaluate(() => {
    const connection = application.connections.at(-1);
    const { addTransceiver } = connection;
    connection.addTransceiver = (...parameters) => {
      connection.close();
      return addTransceiver.apply(connection, parameters);
    };
    return application.toggleScreen();
  });
  await Promise.all([pair[0].waitForPlayback(3), pair[1].waitForPlayback(2)]);
  await pair[1].assertContinuity();
});

test("a session outlasts a browser that refuses new peer connections, and retries once a second", async () => {
  const refusalMs = 2000;
  const pair = await fixture.joinPair({ standby: false });
  const { page } = pair[1];
  const workingClass = await page.evaluateHandle(() => RTCPeerConnection);
  await page.evaluate(() => {
    globalThis.RTCPeerConnection = function () {
      throw new DOMException("Cannot create so many PeerConnections", "UnknownError");
    };
  });
  const startTime = Date.now();
  await closePeerConnections(pair[1]);
  await waitUntil("the refusal is reported", async () => (await pair[1].getRecord()).warnings.length > 0);
  await sleep(refusalMs);
  await workingClass.evaluate((workingClass) => void (globalThis.RTCPeerConnection = workingClass));
  const elapsedMs = Date.now() - startTime;
  await waitForPairPlayback(pair);
  const { warnings } = await pair[1].getRecord();
  assert.ok(warnings.length <= 2 + elapsedMs / 1000, `${warnings.length} attempts in ${elapsedMs} ms`);
});

test("an online event changes nothing in a working session", async () => {
  const pair = [await fixture.joinRoom("tutor", { kinds: [] }), await fixture.joinRoom("student", { kinds: ["audio"] })];
  await pair[0].waitForPlayback(1);
  for (let count = 0; count < 3; count++) {
    await pair[1].page.evaluate(() => dispatchEvent(new Event("online")));
    await pair[0].waitForPlayback(1);
  }
  assert.deepEqual((await pair[1].getRecord()).states, ["connected"]);
  assert.deepEqual(
    (await pair[0].getRecord()).events.map(({ type }) => type),
    ["joined"],
  );
});

test("elements that the system has paused play again when the page becomes visible", async () => {
  const [, student] = await fixture.joinPair();
  await student.page.$$eval("audio, video", (elements) => elements.forEach((element) => element.pause()));
  await student.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await student.waitForPlayback(2);
});

test("join, leave and join in one task, as in React's StrictMode, is one join", async () => {
  const identities = Array.from({ length: 10 }, (_, index) => `student-${index}`);
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const page = await fixture.openPage(fixture.site.url);
  for (const identity of identities) {
    const code = await page.evaluate(
      async (credentials) => {
        const { Session } = await import("@wovenleaf/rsfu");
        const options = { ...credentials, autoSubscribe: false, standby: false };
        const first = new Session();
        const results = [first.join(options).catch(({ code }) => code), first.leave(), new Session().join(options)];
        return (await Promise.all(results))[0];
      },
      await fixture.cluster.fetchCredentials(fixture.room, identity),
    );
    assert.equal(code, "session_left");
  }
  await tutor.waitForEvent({ identity: identities.at(-1) });
  const events = (await tutor.getRecord()).events.filter(({ type }) => type !== "presence");
  assert.deepEqual(
    events.map(({ type, identity }) => `${identity} ${type}`),
    identities.map((identity) => `${identity} joined`),
  );
});

test("a join that times out leaves no participant", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const relay = await fixture.startRelay();
  const releaseMessages = relay.holdNodeMessages();
  await assert.rejects(fixture.joinRoom("student", { kinds: [], relay, timeoutMs: 3000 }), /join_timeout/);
  releaseMessages();
  await tutor.waitForEvent({ type: "left", identity: "student", reason: "session_left" });
});

test("leave resolves during an outage, and others see it after the outage", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const relay = await fixture.startRelay();
  const student = await fixture.joinRoom("student", { kinds: [], relay });
  relay.isDown = true;
  const left = student.page.evaluate(() => application.session.leave().then(() => application.record.endCode));
  assert.equal(await Promise.race([left, sleep(10_000, "pending", { ref: false })]), "session_left");
  relay.changeAddress();
  relay.isDown = false;
  await tutor.waitForEvent({ type: "left", identity: "student", reason: "session_left" });
});

test("a session that the cluster ends removes its participants and tracks", async () => {
  const [, student] = await fixture.joinPair();
  const elements = await student.page.$$("audio, video");
  await fixture.joinRoom("student", { kinds: [] });
  assert.equal(await waitUntil("the session ends", async () => (await student.getRecord()).endCode), "session_replaced");
  assert.deepEqual(await student.page.evaluate(() => [application.session.participants.size, application.players.size]), [0, 0]);
  assert.deepEqual(await Promise.all(elements.map((element) => element.evaluate(({ srcObject }) => srcObject))), [null, null]);
});

test("a Web Audio graph that follows trackUpdated has a signal after a move, and none after an unsubscription", async () => {
  const relay = await fixture.startRelay();
  // Only a change to the second link replaces the track.
  const [, student] = await fixture.joinPair({ relay, movingTransport: false });
  const analyser = await student.page.evaluateHandle(() => {
    const context = new AudioContext();
    const analyser = new AnalyserNode(context, { fftSize: 32768 });
    const connectTrack = ({ kind, mediaStreamTrack }) => {
      if (kind === "audio" && mediaStreamTrack)
        context.createMediaStreamSource(new MediaStream([mediaStreamTrack])).connect(analyser);
    };
    connectTrack(application.findPlayer("audio").track);
    application.session.on("trackUpdated", connectTrack);
    return analyser;
  });
  const hasSignal = () =>
    analyser.evaluate((analyser) => {
      const samples = new Float32Array(analyser.fftSize);
      analyser.getFloatTimeDomainData(samples);
      return samples.some((sample) => sample > 0.05);
    });
  await waitUntil("the graph has a signal", hasSignal);
  const firstTrack = await student.page.evaluateHandle(() => application.findPlayer("audio").track.mediaStreamTrack);
  await fixture.cluster.runNodeAction((await fixture.cluster.getRoom(fixture.room)).owner, "restart");
  await waitUntil("the first track has ended", () => firstTrack.evaluate(({ readyState }) => readyState === "ended"));
  // The analyser holds 0.75 s of samples, and the fake microphone beeps at least once a second.
  await sleep(1000);
  await waitUntil("the graph has a signal again", hasSignal);

  relay.isSignalingDown = true;
  await student.page.evaluate(() => void application.session.setSubscribed(application.findPlayer("audio").track, false));
  let silentPollCount = 0;
  await waitUntil("the graph stays silent", async () => (silentPollCount = (await hasSignal()) ? 0 : silentPollCount + 1) > 20);
});
