import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

const IMPORT_PATTERN = /^(?:import|export) [^;]* from "(\.[^"]+)";/gm;
const SIBLING_IMPORT_PATTERN = /^(?:import|export) [^;]* from "(\.\/[^"]+)\.js";/gm;

/** Follows the specifiers that `pattern` captures, with `extension` appended, and returns the number of modules. */
function assertNoCycle(entryPath, pattern, extension) {
  const visitedPaths = new Set();
  const visitModule = (path, importerPaths) => {
    assert.ok(!importerPaths.includes(path), `cycle: ${[...importerPaths, path].join(" -> ")}`);
    if (visitedPaths.has(path)) return;
    visitedPaths.add(path);
    for (const [, specifier] of readFileSync(path, "utf8").matchAll(pattern)) {
      visitModule(join(dirname(path), specifier + extension), [...importerPaths, path]);
    }
  };
  visitModule(join(import.meta.dirname, entryPath), []);
  return visitedPaths.size;
}

test("the compiled modules have no import cycle", () => {
  const moduleCount = assertNoCycle("../../dist/src/index.js", IMPORT_PATTERN, "");
  assert.ok(moduleCount > 30, `only ${moduleCount} modules were found`);
});

test("the files of the state machine have no import cycle, even of types", () => {
  const moduleCount = assertNoCycle("../../src/state/client.ts", SIBLING_IMPORT_PATTERN, ".ts");
  assert.ok(moduleCount > 20, `only ${moduleCount} modules were found`);
});
