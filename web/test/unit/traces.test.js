import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { removeZeroValues, TraceRunner } from "../support/trace-runner.js";

const TRACE_DIRECTORY = join(import.meta.dirname, "../../../protocol/testdata/traces");

function readTrace(fileName) {
  return JSON.parse(readFileSync(join(TRACE_DIRECTORY, fileName), "utf8"));
}

async function runTrace(runner, fileName) {
  const trace = readTrace(fileName);
  if (trace.continues) await runTrace(runner, trace.continues);
  for (const [index, step] of trace.steps.entries()) {
    const actual = { fileName, index, effects: await runner.runStep(step, trace.includes_negotiation) };
    assert.deepEqual(actual, { fileName, index, effects: step.expect ?? [] });
    if (step.roster) assert.deepEqual(removeZeroValues([...runner.client.roster.participants.values()]), step.roster);
  }
}

for (const fileName of readdirSync(TRACE_DIRECTORY).filter((name) => name.endsWith(".json"))) {
  test(`trace ${fileName}`, () => runTrace(new TraceRunner(readTrace(fileName).token), fileName));
}
