import assert from "node:assert/strict";
import { test } from "node:test";

import { buildAttributeChange } from "../../dist/src/attributes.js";
import { RequestQueue } from "../../dist/src/state/requests.js";

test("a change keeps every key as text, and null deletes one", () => {
  const change = buildAttributeChange(
    JSON.parse('{"participants": {"__proto__": {"__proto__": "a\\tb", "hand": null}, "bob": {}}}'),
  );
  assert.equal(JSON.stringify(change), '{"room":{},"participants":{"__proto__":{"__proto__":"a\\tb","hand":""}}}');
});

test("a change that a node would refuse is not sent", () => {
  const manyKeys = Object.fromEntries(Array.from({ length: 513 }, (_, index) => [`key${index}`, "x"]));
  for (const [updates, expected] of [
    [{ hand: "up" }, TypeError],
    [{ room: new Map([["slide", "1"]]) }, TypeError],
    [{ room: { slide: 1 } }, TypeError],
    [{ room: { slide: undefined } }, TypeError],
    [{}, { code: "invalid_message" }],
    [{ room: { "a/b": "x" } }, { code: "invalid_message" }],
    [{ room: { note: "\u001b" } }, { code: "invalid_message" }],
    [{ room: { note: "\ud800" } }, { code: "invalid_message" }],
    [{ participants: { "": { hand: "up" } } }, { code: "invalid_message" }],
    [{ participants: { bob: { name: "two\nlines" } } }, { code: "invalid_message" }],
    [{ room: { note: "é".repeat(16 * 1024) } }, { code: "attributes_too_large" }],
    [{ room: manyKeys }, { code: "attributes_too_large" }],
  ]) {
    assert.throws(() => buildAttributeChange(updates), expected);
  }
});

test("a change and the requests behind it stay out of a hello", () => {
  const queue = new RequestQueue();
  for (const action of ["mute", "set_attributes", "mute"]) queue.addRequest({ action }, 0);
  assert.equal(queue.listForHello().length, 1);
});
