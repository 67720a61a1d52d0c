import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

const IMPORT_PATTERN = /^(?:import|export) [^;]* from "(\.[^"]+)";/gm;

test("the compiled modules have no import cycle", () => {
  const visitedPaths = new Set();
  const visitModule = (path, importerPaths) => {
    assert.ok(!importerPaths.includes(path), `cycle: ${[...importerPaths, path].join(" -> ")}`);
    if (visitedPaths.has(path)) return;
    visitedPaths.add(path);
    for (const [, specifier] of readFileSync(path, "utf8").matchAll(IMPORT_PATTERN)) {
      visitModule(join(dirname(path), specifier), [...importerPaths, path]);
    }
  };
  visitModule(join(import.meta.dirname, "../../dist/src/index.js"), []);
  assert.ok(visitedPaths.size > 30, `only ${visitedPaths.size} modules were found`);
});
