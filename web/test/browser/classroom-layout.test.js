import assert from "node:assert/strict";
import { test } from "node:test";

import { joinClassroom, waitForNewFrames, waitForText } from "../support/classroom.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

function waitForTiles(page, expectedNames) {
  const listNames = () => page.$$eval("#grid .tile:not([hidden]) .name", (names) => names.map(({ textContent }) => textContent));
  return waitUntil(`the tiles are ${expectedNames}`, async () => String((await listNames()).sort()) === String(expectedNames));
}

test("the tutor splits the class, visits a group, addresses all and ends the groups", async () => {
  const tutor = await joinClassroom(fixture, "Grace", fixture.room, "tutor");
  const student = await joinClassroom(fixture, "Ada", fixture.room);
  await waitForTiles(tutor, ["Ada", "Grace (you)"]);
  assert.equal(await student.$("#groups:not([hidden])"), null);
  await tutor.click("#split");
  await waitForText(student, "#group", "group 1");
  await waitForTiles(student, ["Ada (you)"]);
  await student.type("#chat-input", "our answer is 7\n");
  await waitForText(student, "#chat-messages", "our answer is 7");
  await waitForTiles(tutor, ["Grace (you)"]);
  assert.equal(await tutor.$("#chat-messages li"), null);

  await tutor.locator("#group-list button:not([hidden])").click();
  await waitForText(tutor, "#chat-messages", "Ada (group 1)our answer is 7");
  await waitForNewFrames(await tutor.waitForSelector(".tile:nth-child(2) video", { visible: true }));
  await tutor.click("#address-all");
  await waitForTiles(tutor, ["Grace (you)"]);
  await waitForTiles(student, ["Ada (you)", "Grace"]);
  await tutor.click("#split");
  await waitForTiles(tutor, ["Ada", "Grace (you)"]);
  await student.waitForSelector("#groups[hidden]");
  assert.equal((await student.$$("#chat-messages li")).length, 1);
  assert.deepEqual([...tutor.errors, ...student.errors], []);
});

test("a shared screen has most of the page, and at phone width no badge covers a name", async () => {
  const tutor = await joinClassroom(fixture, "Grace", fixture.room, "tutor");
  const student = await joinClassroom(fixture, "Ada", fixture.room);
  await student.setViewport({ width: 1280, height: 800 });
  await tutor.click("#screen");
  await tutor.click("#microphone");
  await tutor.click("#hand");
  const screen = await student.waitForSelector("#stage .tile.screen video", { visible: true });
  assert.equal(await screen.evaluate((video) => getComputedStyle(video).objectFit), "contain");
  const { width, height } = await screen.boundingBox();
  assert.ok(width > 1280 * 0.6 && height > 800 * 0.5, `the screen has ${width} by ${height} pixels`);

  await student.setViewport({ width: 360, height: 740 });
  await student.waitForSelector("#grid .tile:nth-child(2) .hand", { visible: true });
  await waitForText(student, "#grid .tile:nth-child(2) .badge", "muted");
  const [badges, name] = await Promise.all(
    [".badges", ".name"].map(async (selector) => (await student.$(`#grid .tile:nth-child(2) ${selector}`)).boundingBox()),
  );
  assert.ok(
    badges.y + badges.height <= name.y,
    `the badges are at ${JSON.stringify(badges)}, and the name at ${JSON.stringify(name)}`,
  );
  assert.ok(await student.$eval("#grid .tile:nth-child(2) .name", ({ scrollWidth, clientWidth }) => scrollWidth <= clientWidth));
  assert.ok(await student.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page scrolls sideways");
});

test("a join and a leave that wait say so, and a removal is told without its code", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [], autoSubscribe: false });
  const student = await fixture.openPage(fixture.cluster.url);
  const submitForm = () =>
    student.$eval(
      "#join-form",
      (form, room) => {
        [form.elements.name.value, form.elements.room.value] = ["Ada", room];
        form.requestSubmit();
      },
      fixture.room,
    );
  const continueStore = await fixture.cluster.pauseStore();
  await submitForm()
    .then(() => waitForText(student, "#progress", "Joining the class"))
    .finally(continueStore);
  await student.waitForSelector("#controls:not([hidden])");
  await tutor.waitForEvent({ type: "joined" });
  const { identity } = (await tutor.getRecord()).events.find(({ type }) => type === "joined");
  await fixture.cluster.moderateRoom("remove", fixture.room, identity);
  await waitForText(student, "#notice", "A moderator has removed you from the class.");
  assert.doesNotMatch(await student.$eval("#notice", ({ textContent }) => textContent), /session_removed/);

  await submitForm();
  await student.waitForSelector("#controls:not([hidden])");
  const progress = await student.$eval("#leave", (button) => {
    button.click();
    return document.querySelector("#progress").textContent;
  });
  assert.match(progress, /Leaving the class/);
  await student.waitForSelector("#join-form:not([hidden])");
});
