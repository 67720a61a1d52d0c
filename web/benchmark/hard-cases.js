// Compares the moving transport with two links where the former could be worse. Each trial has a pair with small cameras
// and a cluster of its own, and prints the longest gaps of both directions.

import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { startCoturn } from "../test/support/coturn.js";
import { measureGaps } from "../test/support/faults.js";
import { Fixture, waitForPairPlayback } from "../test/support/fixture.js";
import { waitForCoverage } from "../test/support/moving.js";

/** Lets the nodes renew their leases for the 2 s that a claim needs. */
const WARM_UP_MS = 2500;
const OBSERVATION_MS = 3000;
const BLOCK_MS = 8000;
const RTT_MS = 80;

async function killOwner({ cluster, room }) {
  await cluster.runNodeAction((await cluster.getRoom(room)).owner, "kill");
}

async function killStandby({ cluster }, participant) {
  await cluster.runNodeAction(await participant.getStandbyName(), "kill");
}

/** Runs in the page. */
function removeUdpCandidates() {
  const { setRemoteDescription, addIceCandidate } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
    return setRemoteDescription.call(this, { type, sdp: sdp.replace(/^a=candidate:\S+ 1 udp .*\r\n/gm, "") });
  };
  RTCPeerConnection.prototype.addIceCandidate = async function (init) {
    if (!init.candidate.includes(" udp ")) await addIceCandidate.call(this, init);
  };
}

/** Runs in the page. */
function blockPage(durationMs) {
  for (const endTime = Date.now() + durationMs; Date.now() < endTime;);
}

/** The student is behind an emulated link, unless the case has `usesTcp` or `usesTurn`. */
const CASES = {
  resume: { runFault: (_, __, relay) => relay.changeAddress() },
  "switch-in-crash": { runFault: (fixture, _, relay) => Promise.all([relay.changeAddress(), killOwner(fixture)]) },
  "tcp-crash": { usesTcp: true, runFault: killOwner },
  "turn-crash": { usesTurn: true, runFault: killOwner },
  "blocked-crash": {
    blocksPage: true,
    runFault: (fixture, { page }) => Promise.all([page.evaluate(blockPage, BLOCK_MS), sleep(500).then(() => killOwner(fixture))]),
  },
  "blocked-dead-standby": {
    blocksPage: true,
    runFault: async (fixture, student) => {
      const standby = await student.getStandbyName();
      await Promise.all([
        student.page.evaluate(blockPage, BLOCK_MS),
        sleep(500).then(() => fixture.cluster.runNodeAction(standby, "kill")),
      ]);
    },
  },
  "two-crashes": {
    runFault: async (fixture) => {
      await killOwner(fixture);
      await sleep(3000);
      await killOwner(fixture);
    },
  },
  "both-nodes": { runFault: (fixture, student) => Promise.all([killStandby(fixture, student), killOwner(fixture)]) },
  "owner-port-unreachable": {
    runFault: async (_, __, relay) => {
      let ownerPort;
      relay.filterPacket = (sender, packet, port) => {
        if (sender === "node" && packet.length > 200) ownerPort ??= port;
        return port !== ownerPort;
      };
      await sleep(BLOCK_MS);
    },
  },
};

async function measureTrial({ usesTcp, usesTurn, blocksPage, runFault }, movingTransport) {
  const [fixture, cleanups] = [new Fixture(), []];
  try {
    const coturn = usesTurn ? await startCoturn({ after: (cleanup) => cleanups.push(cleanup) }, "udp") : undefined;
    await fixture.start("--moving-transport", ...(coturn?.nodeFlags ?? []));
    const relay = usesTcp || usesTurn ? undefined : await fixture.startRelay();
    relay?.link.setConditions({ rttMs: RTT_MS });
    const [tutor, student] = [await fixture.joinRoom("tutor", { movingTransport }), await fixture.openParticipant()];
    if (usesTcp) await student.page.evaluate(removeUdpCandidates);
    const { token, urls } = await fixture.cluster.fetchCredentials(fixture.room, "student");
    const studentUrls = urls.map((url) => relay?.rewriteUrls(url) ?? url);
    await student.join({ token, urls: studentUrls, movingTransport, iceTransportPolicy: usesTurn ? "relay" : "all" });
    await Promise.all([waitForPairPlayback([tutor, student]), tutor.waitForStandby(), student.waitForStandby()]);
    await Promise.all([sleep(WARM_UP_MS), movingTransport && waitForCoverage(fixture)]);
    const startTime = Date.now();
    await runFault(fixture, student, relay);
    await sleep(OBSERVATION_MS);
    await waitForPairPlayback([tutor, student]);
    // A blocked page cannot record its playback.
    const { videoFreezeMs, audioMs } = await measureGaps(blocksPage ? [tutor] : [tutor, student], startTime);
    return { videoMs: videoFreezeMs, audioMs, transportCount: await student.countTransports() };
  } catch (error) {
    return { error: error.message.slice(0, 200) };
  } finally {
    await fixture.resetRoom();
    await Promise.all([fixture.stop(), ...cleanups.map((cleanup) => cleanup())]);
  }
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { runs: { type: "string", default: "3" }, modes: { type: "string", default: "links,moving" } },
});
const modes = values.modes.split(",");
if (!modes.every((mode) => ["links", "moving"].includes(mode)))
  throw new RangeError(`--modes is "${values.modes}", expected a list of links and moving`);
if (!/^[1-9]\d*$/.test(values.runs)) throw new RangeError(`--runs is "${values.runs}", expected a positive integer`);
const unknownCase = positionals.find((name) => !Object.hasOwn(CASES, name));
if (unknownCase) throw new RangeError(`the case is "${unknownCase}", expected one of ${Object.keys(CASES).join(", ")}`);

for (const name of positionals.length > 0 ? positionals : Object.keys(CASES)) {
  for (let runIndex = 0; runIndex < Number(values.runs); runIndex++) {
    for (const mode of modes) console.log(name, mode, JSON.stringify(await measureTrial(CASES[name], mode === "moving")));
  }
}
