import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { joinClassroom, submitJoinForm, waitForNewFrames, waitForText } from "../support/classroom.js";
import { RSFU_BINARY } from "../support/cluster.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const NAME_WITH_MARKUP = `<img src=x onerror="alert(1)"><b>Ada</b> &amp;`;
const ROOM_WITH_MARKUP = "<i>algebra</i>";

const fixture = useFixture();

test("markup in a display name or a room name is shown as text", async () => {
  const pages = [
    await joinClassroom(fixture, "Grace", ROOM_WITH_MARKUP),
    await joinClassroom(fixture, NAME_WITH_MARKUP, ROOM_WITH_MARKUP),
  ];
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
  const first = await joinClassroom(fixture, "Grace", fixture.room);
  await sendMessage(first, NAME_WITH_MARKUP);
  const late = await joinClassroom(fixture, "Ada", fixture.room);
  await sendMessage(late, "Hello");
  for (const page of [first, late]) {
    await waitUntil("both messages are shown", async () => (await listMessages(page)).length === 2);
    assert.deepEqual(await listMessages(page), [`Grace${NAME_WITH_MARKUP}`, "AdaHello"]);
    assert.equal(await page.$("img, b"), null);
  }
});

test("everyone sees one queue of hands, the whiteboard and the recording mark, also after a late join", async () => {
  const listHands = (page) => page.$$eval("#hand-queue li", (items) => items.map(({ textContent }) => textContent));
  const [tutor, student] = [
    await joinClassroom(fixture, "Grace", fixture.room, "tutor"),
    await joinClassroom(fixture, NAME_WITH_MARKUP, fixture.room),
  ];
  await student.click("#hand");
  await waitForText(tutor, "#hand-queue", NAME_WITH_MARKUP);
  await tutor.click("#hand");
  await tutor.click("#whiteboard");
  const board = await (await student.waitForSelector("#board svg", { visible: true })).boundingBox();
  await student.mouse.move(board.x + board.width / 4, board.y + board.height / 2);
  await student.mouse.down();
  await student.mouse.move(board.x + board.width / 2, board.y + board.height / 2, { steps: 3 });
  await student.mouse.up();
  await student.type("#chat-input", "saved after the stroke\n");
  await waitForText(tutor, "#chat-messages", "saved after the stroke");
  const token = execFileSync(
    RSFU_BINARY,
    ["token", `--key-file=${fixture.cluster.directory}/key`, `--room=${fixture.room}`, "--identity=r", "--kind=recorder"],
    { encoding: "utf8" },
  ).trim();
  const { urls } = await fixture.cluster.fetchCredentials(fixture.room, "r");
  await (await fixture.openParticipant()).join({ urls, token, kinds: [], autoSubscribe: false });

  const late = await joinClassroom(fixture, "Alan", fixture.room);
  for (const page of [tutor, student, late]) {
    await page.waitForSelector("#recording:not([hidden])");
    await page.waitForSelector("#board polyline");
    const strokes = await page.$$eval("#board polyline", (lines) =>
      lines.map(({ points }) => points.getItem(points.length - 1).x),
    );
    assert.equal(strokes.length, 1);
    assert.ok(Math.abs(strokes[0] - 800) < 10, `the stroke ends at x = ${strokes[0]}, expected the middle`);
    assert.deepEqual(await listHands(page), [NAME_WITH_MARKUP, "Grace"]);
    assert.equal(await page.$("img, b"), null);
  }
  assert.equal(await student.$("#lower-hands:not([hidden]), #whiteboard:not([hidden])"), null);
  await tutor.click("#lower-hands");
  await late.waitForSelector("#hands[hidden]");
  assert.deepEqual([...tutor.errors, ...student.errors, ...late.errors], []);
});

test("stopping the camera releases it, and starting it plays again", async () => {
  const [tutor, student] = [
    await joinClassroom(fixture, "Grace", fixture.room),
    await joinClassroom(fixture, "Ada", fixture.room),
  ];
  const source = await student.evaluateHandle(() => document.querySelector(".tile video").srcObject.getTracks()[0]);
  await student.click("#camera");
  await waitUntil("the camera is released", () => source.evaluate(({ readyState }) => readyState === "ended"));
  const video = await tutor.waitForSelector(".tile:nth-child(2) video");
  await waitUntil("the video is hidden", () => video.isHidden());
  await student.click("#camera");
  await waitUntil("the video is shown", () => video.isVisible());
  await waitForNewFrames(video);
  assert.deepEqual(student.errors, []);
});

test("a student who opens the page in a new tab replaces the session, and the first tab says so", async () => {
  const first = await joinClassroom(fixture, "Ada", fixture.room);
  const second = await first.browserContext().newPage({ type: "window" });
  await second.goto(fixture.cluster.url);
  await submitJoinForm(second, "Ada", fixture.room);
  await waitForText(first, "#notice", "You have joined this class in another tab.");
  assert.equal((await second.$$(".tile")).length, 1);
});

test("a tile hides its video while the subscribe grant is withdrawn", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: ["video"] });
  const student = await joinClassroom(fixture, "Ada", fixture.room);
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
    const student = await joinClassroom(fixture, "Ada", fixture.room);
    await student.click("#microphone");
    await student.click("#camera");
    await restoreTab(student);
    await tutor.waitForEvent({ type: "replaced" });
    const { tracks } = (await tutor.getRecord()).events.find(({ type }) => type === "replaced").participant;
    assert.deepEqual(Object.fromEntries(tracks.map(({ kind, muted }) => [kind, muted])), { audio: true, video: true });
  });
}

test("the buttons mute, share a screen, kill the owner and leave, and a reload keeps the mute", async () => {
  const [tutor, student] = [
    await joinClassroom(fixture, "Grace", fixture.room),
    await joinClassroom(fixture, "Ada", fixture.room),
  ];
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

test("the tutor mutes and removes a student, who is told both", async () => {
  const tutor = await joinClassroom(fixture, "Grace", fixture.room, "tutor");
  const student = await joinClassroom(fixture, NAME_WITH_MARKUP, fixture.room);
  await waitForText(tutor, "#student-list", NAME_WITH_MARKUP);
  assert.equal(await student.$("#students:not([hidden])"), null);
  await tutor.locator("#student-list button").click();
  await waitForText(student, "#notice", "A moderator has turned your microphone off.");
  await tutor.waitForSelector("#student-list button:disabled");

  await tutor.evaluate(() => (globalThis.confirm = () => true));
  await tutor.click("#student-list .danger");
  await waitForText(student, "#notice", "A moderator has removed you");
  await tutor.waitForSelector("#students[hidden]");
  assert.deepEqual([...tutor.errors, ...student.errors], []);
});
