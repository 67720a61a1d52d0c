import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

function submitForm(page, name, room) {
  return page.$eval(
    "form",
    (form, ...values) => {
      [form.elements.name.value, form.elements.room.value] = values;
      form.requestSubmit();
    },
    name,
    room,
  );
}

/** Returns a tutor, and the page and identity of a student who has typed spaces around the name and the room. */
async function joinClassroom(preparePage = () => {}) {
  const tutor = await fixture.joinRoom("tutor", { kinds: [], autoSubscribe: false, standby: false });
  const page = await fixture.openPage(fixture.cluster.url);
  await preparePage(page);
  await submitForm(page, " Ada ", `${fixture.room} `);
  await tutor.waitForEvent({ type: "joined" });
  await page.waitForSelector("#controls:not([hidden])");
  return { tutor, page, identity: (await tutor.getRecord()).events.find(({ type }) => type === "joined").identity };
}

function waitForNotice(page, pattern) {
  return waitUntil(`the notice matches ${pattern}`, async () => pattern.test(await page.$eval("#notice", (p) => p.textContent)));
}

test("a reload after an unconfirmed Leave shows the form, and the next join replaces the session", async () => {
  const { tutor, page, identity } = await joinClassroom();
  await page.$eval("#leave", (button) => {
    WebSocket.prototype.send = () => {};
    button.click();
  });
  await page.reload();
  assert.equal(await page.$eval("form", ({ hidden }) => hidden), false);
  await submitForm(page, "Ada", fixture.room);
  await tutor.waitForEvent({ type: "replaced", identity });

  await page.locator("#leave").click();
  await page.waitForSelector("form:not([hidden])");
  await submitForm(page, "Bob", fixture.room);
  const findJoin = async () => (await tutor.getRecord()).events.find(({ participant }) => participant?.name === "Bob");
  assert.notEqual((await waitUntil("Bob has joined", findJoin)).identity, identity);
});

test("a screen that a moderator's mute covers can be unmuted, and a withdrawn device is shown as off", async () => {
  const { tutor, page, identity } = await joinClassroom();
  await fixture.cluster.moderateRoom("mute", fixture.room, identity, "--kinds=video");
  await page.click("#screen");
  await waitForNotice(page, /moderator has muted your screen/);
  await page.click("#unmute-screen");
  await tutor.waitForEvent({ type: "unmuted" });
  await page.waitForSelector("#unmute-screen[hidden]");

  await fixture.cluster.moderateRoom("grant", fixture.room, identity, "--publish=video");
  await waitForNotice(page, /microphone/);
  await page.waitForSelector("#microphone[hidden]");
});

test("the form refuses blank fields and returns after a failed join, and a refused camera is named", async () => {
  const { page } = await joinClassroom(async (page) => {
    for (const fields of [
      ["   ", "algebra"],
      ["Ada", "   "],
    ]) {
      await submitForm(page, ...fields);
      assert.equal(await page.$eval("form", ({ hidden }) => hidden), false);
    }
    const workingFetch = await page.evaluateHandle(() => fetch);
    await page.evaluate(() => {
      globalThis.fetch = () => Promise.reject(new TypeError("Failed to fetch"));
      const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
      navigator.mediaDevices.getUserMedia = (constraints) =>
        constraints.video ? Promise.reject(new DOMException("Permission denied")) : getUserMedia(constraints);
    });
    await submitForm(page, "Ada", fixture.room);
    await waitForNotice(page, /Could not join/);
    await page.waitForSelector("form:not([hidden])");
    await workingFetch.evaluate((workingFetch) => void (globalThis.fetch = workingFetch));
  });
  await waitForNotice(page, /camera.*reload/);
});
