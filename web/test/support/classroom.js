/** Drives the example classroom of `rsfu dev`. */

import { waitUntil } from "./wait.js";

export async function joinClassroom(fixture, name, room, role) {
  return submitJoinForm(await fixture.openPage(fixture.cluster.url), name, room, role);
}

export async function submitJoinForm(page, name, room, role = "student") {
  await page.$eval("form", ({ elements }, values) => ([elements.name.value, elements.room.value, elements.role.value] = values), [
    name,
    room,
    role,
  ]);
  await page.click("form button");
  await waitForText(page, "#connection-state", "connected");
  return page;
}

export function waitForText(page, selector, text) {
  const hasText = (elements, text) => elements.some((element) => element.textContent.includes(text));
  return waitUntil(`${selector} shows ${text}`, () => page.$$eval(selector, hasText, text));
}

export async function waitForNewFrames(video) {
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
