import assert from "node:assert/strict";
import { test } from "node:test";

import { launchBrowser, openPage } from "../support/browser.js";
import { startSite } from "../support/site.js";

const MAX_MESSAGE_BYTES = 2 ** 20;
/** 100 participants with 8 tracks. */
const MAX_SECTION_COUNT = 800;
const SECTION_COUNT = 40;

function buildNodeOffer() {
  const mids = Array.from({ length: SECTION_COUNT }, (_, index) => `s${index}`);
  const lines = ["v=0", "o=- 7 2 IN IP4 0.0.0.0", "s=-", "c=IN IP4 0.0.0.0", "t=0 0", `a=group:BUNDLE ${mids.join(" ")}`];
  lines.push("a=ice-lite", "a=ice-ufrag:ufrag", `a=ice-pwd:${"p".repeat(22)}`, `a=fingerprint:sha-256 AB${":CD".repeat(31)}`);
  for (const [index, mid] of mids.entries()) {
    const [kind, payloadType, codec] = index % 2 === 0 ? ["audio", 111, "opus/48000/2"] : ["video", 96, "VP8/90000"];
    lines.push(`m=${kind} 9 UDP/TLS/RTP/SAVPF ${payloadType}`, `a=mid:${mid}`, "a=sendonly", "a=rtcp-mux", "a=setup:passive");
    lines.push(`a=rtpmap:${payloadType} ${codec}`, `a=msid:1 track${index}`, `a=ssrc:${1000 + index} cname:1`);
    lines.push(...["nack", "nack pli", "transport-cc", "goog-remb"].map((feedback) => `a=rtcp-fb:${payloadType} ${feedback}`));
    lines.push("a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01");
    if (kind === "audio") lines.push("a=extmap:1 urn:ietf:params:rtp-hdrext:ssrc-audio-level");
  }
  return `${lines.join("\r\n")}\r\n`;
}

test("the offer for a full room would fit in one message", async (context) => {
  const [site, browser] = [await startSite(), await launchBrowser()];
  context.after(() => Promise.all([browser.close(), site.stop()]));
  const page = await openPage(browser, site.url);
  const offer = await page.evaluate(async (sdp) => {
    const peer = new (await import("/dist/src/peer.js")).Peer(1, {}, 300, { handlePathChanged: () => {} });
    await peer.answerOffer({ sdp });
    return JSON.stringify(await peer.createOffer([], false));
  }, buildNodeOffer());
  const expectedBytes = (offer.length * MAX_SECTION_COUNT) / SECTION_COUNT;
  context.diagnostic(`${offer.length / SECTION_COUNT} bytes a section`);
  assert.ok(expectedBytes < MAX_MESSAGE_BYTES, `${MAX_SECTION_COUNT} sections would take ${expectedBytes} bytes`);
});

test("a spare stream keeps the name that it got outside an offer, until its SSRC ends", async (context) => {
  const [site, browser] = [await startSite(), await launchBrowser()];
  context.after(() => Promise.all([browser.close(), site.stop()]));
  const page = await openPage(browser, site.url);
  const steps = await page.evaluate(async (sdp) => {
    const peer = new (await import("/dist/src/peer.js")).Peer(1, {}, 300, { handlePathChanged() {}, handleMediaArrived() {} });
    const listNames = () => ["tutor", "ada", "bob", "cy"].filter((trackId) => peer.findReceiver(trackId)).join();
    const steps = [];
    await peer.answerOffer({ sdp, tracks: { s0: "tutor" } });
    const outstanding = peer.answerOffer({ sdp, tracks: { s0: "tutor", s2: "ada" } });
    steps.push(listNames());
    peer.startSpareStreams([1004, 1000, 1002].map((ssrc) => ({ ssrc, track_id: ssrc === 1004 ? "bob" : "cy" })));
    await outstanding;
    steps.push(listNames());
    await peer.answerOffer({ sdp: sdp.replace("ssrc:1004", "ssrc:2004"), tracks: { s0: "tutor", s2: "ada" } });
    return [...steps, listNames()];
  }, buildNodeOffer());
  assert.deepEqual(steps, ["tutor,ada", "tutor,ada,bob", "tutor,ada"]);
});
