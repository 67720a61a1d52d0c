import { setTimeout as sleep } from "node:timers/promises";

const POLL_INTERVAL_MS = 50;
const DEFAULT_TIMEOUT_MS = 30_000;

/** Returns the first truthy result of `getResult`. */
export async function waitUntil(description, getResult, timeoutMs = DEFAULT_TIMEOUT_MS) {
  const deadline = Date.now() + timeoutMs;
  while (Date.now() < deadline) {
    const result = await getResult();
    if (result) return result;
    await sleep(POLL_INTERVAL_MS);
  }
  throw new Error(`timeout of ${timeoutMs} ms expired while waiting until ${description}`);
}
