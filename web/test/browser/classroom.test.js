import assert from "node:assert/strict";
import { test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const NAME_WITH_MARKUP = `<img src=x onerror="alert(1)"><b>Ada</b> &amp;`;
const ROOM_WITH_MARKUP = "<i>algebra</i>";

const fixture = useFixture();

async function joinClassroom(name, room) {
  const page = await fixture.openPage(fixture.cluster.url);
  await page.$eval("form", ({ elements }, name, room) => ([elements.name.value, elements.room.value] = [name, room]), name, room);
  await page.click("form button");
  await waitForText(page, "#connection-state", "connected");
  return page;
}

function waitForText(page, selector, text) {
  const hasText = (elements, text) => elements.some((element) => element.textContent.includes(text));
  return waitUntil(`${selector} shows ${text}`, () => page.$$eval(selector, hasText, text));
}

async function waitForNewFrames(video) {
  const counter = await video.evaluateHandle((element) => {
    const counter = { frameCount: 0 };
    const countFrame = () => {
      counter.frameCount++;
      element.requestVideoFrameCallback(countFrame);
    };
    element.requestVideoFrameCallback(countFrame);
    return counter;
  });
  await waitUntil("the video plays", () => counter.evaluate(({ frameCount }) => frameCount > 10));
}

test("markup in a display name or a room name is shown as text", async () => {
  const pages = [await joinClassroom("Grace", ROOM_WITH_MARKUP), await joinClassroom(NAME_WITH_MARKUP, ROOM_WITH_MARKUP)];
  for (const page of pages) {
    await waitForText(page, ".tile .name", NAME_WITH_MARKUP);
    await waitForText(page, "#rooms", ROOM_WITH_MARKUP);
    assert.equal(await page.$("img, b, i"), null);
  }
});

test("the chat shows markup as text, and a late joiner sees the earlier messages", async () => {
  const listMessages = (page) => page.$$eval("#chat-messages li", (items) => items.map(({ textContent }) => textContent));
  const sendMessage = async (page, text) => {
    await page.type("#chat-input", `${text}\n`);
    await waitForText(page, "#chat-messages", text);
  };
  const first = await joinClassroom("Grace", fixture.room);
  await sendMessage(first, NAME_WITH_MARKUP);
  const late = await joinClassroom("Ada", fixture.room);
  await sendMessage(late, "Hello");
  for (const page of [first, late]) {
    await waitUntil("both messages are shown", async () => (await listMessages(page)).length === 2);
    assert.deepEqual(await listMessages(page), [`Grace${NAME_WITH_MARKUP}`, "AdaHello"]);
    assert.equal(await page.$("img, b"), null);
  }
});

test("a tile hides its video while the subscribe grant is withdrawn", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: ["video"] });
  const student = await joinClassroom("Ada", fixture.room);
  const video = await student.waitForSelector(".tile:nth-child(2) video", { visible: true });
  const findStudent = async () => (await tutor.getRecord()).events.find(({ identity }) => identity !== "tutor");
  const { identity } = await waitUntil("the student has joined", findStudent);
  await fixture.cluster.moderateRoom("grant", fixture.room, identity, "--publish=audio,video", "--no-subscribe");
  await waitUntil("the video is hidden", () => video.isHidden());
});

/** Each loads the classroom again with the storage of `page`, which gets no `pagehide` event. */
const TAB_RESTORES = {
  async crash(page) {
    const protocolSession = await page.createCDPSession();
    const crashed = new Promise((resolve) => page.once("error", resolve));
    protocolSession.send("Page.crash").catch(() => {});
    await crashed;
    await protocolSession.send("Page.reload");
  },
  duplication: (page) => page.evaluate(() => void open(location.href)),
};

for (const [name, restoreTab] of Object.entries(TAB_RESTORES)) {
  test(`a student stays muted after a tab ${name}`, { skip: IS_FIREFOX && name === "crash" }, async () => {
    const tutor = await fixture.joinRoom("tutor", { kinds: [] });
    const student = await joinClassroom("Ada", fixture.room);
    await student.click("#microphone");
    await student.click("#camera");
    await restoreTab(student);
    await tutor.waitForEvent({ type: "replaced" });
    const { tracks } = (await tutor.getRecord()).events.find(({ type }) => type === "replaced").participant;
    assert.deepEqual(Object.fromEntries(tracks.map(({ kind, muted }) => [kind, muted])), { audio: true, video: true });
  });
}

test("the buttons mute, share a screen, kill the owner and leave, and a reload keeps the mute", async () => {
  const [tutor, student] = [await joinClassroom("Grace", fixture.room), await joinClassroom("Ada", fixture.room)];
  const video = await tutor.waitForSelector(".tile:nth-child(2) video");
  await waitForNewFrames(video);
  await student.click("#microphone");
  await waitForText(tutor, ".tile:nth-child(2) .badge", "muted");

  await student.click("#screen");
  await waitForNewFrames(await tutor.waitForSelector(".tile.screen video"));
  // Firefox's `getDisplayMedia` returns no audio track.
  if (!IS_FIREFOX) await tutor.waitForSelector(".tile audio + audio");
  await student.click("#screen");
  await tutor.waitForSelector(".tile.screen", { hidden: true });
  await waitUntil("the screen's audio is removed", async () => (await tutor.$$("audio")).length === 1);
  await waitForText(student, "#screen", "Share screen");

  const { owner } = await fixture.cluster.getRoom(fixture.room);
  await tutor.locator(`[aria-label="Kill ${owner}"]`).click();
  await waitForText(tutor, "#nodes", "stopped");
  await waitForText(tutor, "#rooms", "crash");
  await waitForNewFrames(video);

  await student.reload();
  await waitForText(student, "#connection-state", "connected");
  await waitForText(student, "#microphone", "Unmute");
  await student.click("#leave");
  await waitUntil("the student's tile is removed", async () => (await tutor.$$(".tile")).length === 1);
  assert.deepEqual([...tutor.errors, ...student.errors], []);
});
