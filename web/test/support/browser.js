import { execFileSync } from "node:child_process";

import puppeteer from "puppeteer-core";

import { writeMicrophoneFile } from "./microphone.js";
import { Speaker } from "./speaker.js";

/** The name or path of a Chromium or Firefox executable. */
const BROWSER_COMMAND = process.env.RSFU_BROWSER ?? "chromium-headless-shell";
export const IS_FIREFOX = /firefox/i.test(BROWSER_COMMAND);

/** Replaces the fake devices, with which Chromium would capture a moving test pattern instead of the tab. */
export const TAB_CAPTURE_ARGUMENT = "--auto-accept-this-tab-capture";

const CHROMIUM_OPTIONS = {
  args: [
    "--use-fake-device-for-media-stream=fps=30",
    `--use-file-for-fake-audio-capture=${writeMicrophoneFile()}`,
    "--use-fake-ui-for-media-stream",
    "--autoplay-policy=no-user-gesture-required",
    "--allow-loopback-in-peer-connection",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1",
    "--disable-component-update",
    "--disable-gpu",
    ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
  ],
};

const FIREFOX_OPTIONS = {
  browser: "firefox",
  extraPrefsFirefox: {
    "media.navigator.streams.fake": true,
    "media.navigator.permission.disabled": true,
    "media.autoplay.default": 0,
    "media.peerconnection.ice.obfuscate_host_addresses": false,
  },
};

function listChromiumArguments(extraArguments) {
  const capturesTab = extraArguments.includes(TAB_CAPTURE_ARGUMENT);
  return [...CHROMIUM_OPTIONS.args.filter((argument) => !capturesTab || !argument.startsWith("--use-fake-")), ...extraArguments];
}

/** Replaces the argument with which puppeteer mutes a headless Chromium. */
export const SOUND_ARGUMENT = "--no-mute-audio";

/** Starts a headless browser with a fake camera and microphone. Firefox also has a `speaker`, as Chromium has with `SOUND_ARGUMENT`. */
export async function launchBrowser(chromiumArguments = []) {
  const executablePath = execFileSync("which", [BROWSER_COMMAND], { encoding: "utf8" }).trim();
  const args = listChromiumArguments(chromiumArguments);
  if (!IS_FIREFOX && !args.includes(SOUND_ARGUMENT)) return puppeteer.launch({ executablePath, args });
  const speaker = new Speaker();
  await speaker.start();
  try {
    const options = IS_FIREFOX ? FIREFOX_OPTIONS : { args, ignoreDefaultArgs: ["--mute-audio"] };
    const browser = await puppeteer.launch({ executablePath, env: speaker.environment, ...options });
    browser.process().once("exit", () => speaker.stop());
    return Object.assign(browser, { speaker });
  } catch (error) {
    speaker.stop();
    throw error;
  }
}

/** Opens `url` in a window of its own, so that the page is visible. It collects uncaught errors in `page.errors`. */
export async function openPage(browser, url) {
  const page = await (await browser.createBrowserContext()).newPage({ type: "window" });
  page.errors = [];
  page.on("pageerror", ({ message }) => {
    // Firefox reports a WebSocket that did not open, and the state `failed` of a peer connection, as errors of the page.
    if (!/connection to .*\/signal|^WebRTC: ICE failed/.test(message)) page.errors.push(message);
  });
  await page.goto(url);
  return page;
}
