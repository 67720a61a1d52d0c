import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";

const PACKAGE_DIRECTORY = join(import.meta.dirname, "../..");
const EMPTY_PAGE = `<!doctype html>
<script type="importmap">{"imports": {"@wovenleaf/rsfu": "/dist/src/index.js"}}</script>
<style>video { width: 64px; }</style>`;

/** Serves an empty page that can import the compiled package and the scripts of the tests. */
export async function startSite() {
  const server = createServer((request, response) => {
    const { pathname } = new URL(request.url, "http://localhost");
    if (!pathname.endsWith(".js")) return response.setHeader("Content-Type", "text/html").end(EMPTY_PAGE);
    readFile(join(PACKAGE_DIRECTORY, pathname)).then(
      (script) => response.setHeader("Content-Type", "text/javascript").end(script),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { url: `http://127.0.0.1:${server.address().port}`, stop: () => server.close() };
}
