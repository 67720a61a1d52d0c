// An application's backend: it signs tokens, receives webhooks, and lets a tutor moderate. docs/sdk.md tells how to run it.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { SignJWT } from "jose";
import { Webhook } from "standardwebhooks";

const MAX_BODY_BYTES = 1 << 20;
const MAX_ATTEMPT_COUNT = 5;

const STUDENT_GRANTS = { publish: ["audio", "video"], subscribe: true, send: ["chat"], attributes: { own: ["hand"] } };
const TUTOR_GRANTS = {
  publish: ["audio", "video", "screen", "screen_audio"],
  subscribe: true,
  send: ["*"],
  attributes: { others: ["hand"], room: ["board"] },
  groups: ["*"],
};

/** The method, the path below the room and the body of each command, for a percent-encoded identity. */
const COMMANDS = new Map([
  ["mute", (identity) => ["POST", `participants/${identity}/mute`, { kinds: ["audio"] }]],
  ["remove", (identity) => ["DELETE", `participants/${identity}`]],
  ["close", () => ["POST", "close"]],
]);

/**
 * Returns the handler of an HTTP server. `findUser(request)` is your login: it returns `{ identity, name, role, room }`,
 * or undefined. `handleWebhook(id, webhook)` must skip an `id` that it has handled, because a webhook can be repeated.
 */
export function createBackend({ signalingUrls, tokenKey, adminUrls, adminToken, webhookSecret, findUser, handleWebhook }) {
  const verifier = new Webhook(webhookSecret);

  function signToken({ identity, name, role, room }) {
    // The fraction of a second tells this token from those that a removal in the same second has revoked.
    const iat = Date.now() / 1000;
    const grants = role === "tutor" ? TUTOR_GRANTS : STUDENT_GRANTS;
    const claims = { room, sub: identity, name, attributes: { role }, grants, iat, exp: iat + 600 };
    return new SignJWT(claims).setProtectedHeader({ alg: "HS256" }).sign(new TextEncoder().encode(tokenKey));
  }

  /** Repeats a call whose outcome is unknown at the next node. The key makes it take effect once. */
  async function callAdminApi(room, [method, path, body]) {
    const headers = { Authorization: `Bearer ${adminToken}`, "Idempotency-Key": randomUUID() };
    for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      const url = `${adminUrls[attempt % adminUrls.length]}/v1/rooms/${encodeURIComponent(room)}/${path}`;
      try {
        const response = await fetch(url, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(20_000) });
        if (response.status !== 503) return [response.status, await response.json()];
      } catch (error) {
        console.warn(`${method} ${url} failed: ${error}`);
      }
      await sleep(200);
    }
    return [503, { message: "no node has confirmed the command" }];
  }

  /** `body` has the identities of each breakout group, such as `{"red": ["ada"]}`. `{}` ends the groups. */
  function replaceGroups(room, body) {
    try {
      return callAdminApi(room, ["PUT", "groups", JSON.parse(body)]);
    } catch {
      return [400, { message: "body is not JSON" }];
    }
  }

  async function receiveWebhook(request, body) {
    let webhook;
    try {
      webhook = verifier.verify(body, request.headers);
    } catch {
      return [401, { message: "signature is invalid" }];
    }
    await handleWebhook(request.headers["webhook-id"], webhook);
    return [200, {}];
  }

  async function route(request) {
    const { pathname, searchParams } = new URL(request.url, "http://backend");
    if (request.method !== "POST") return [405, { message: "method must be POST" }];
    if (pathname === "/webhooks") return receiveWebhook(request, await readBody(request));
    const user = await findUser(request);
    if (!user) return [401, { message: "user is not logged in" }];
    if (pathname === "/token") return [200, { urls: signalingUrls, token: await signToken(user) }];
    if (user.role !== "tutor") return [403, { message: "only a tutor may moderate" }];
    if (pathname === "/groups") return replaceGroups(user.room, await readBody(request));
    const buildCall = COMMANDS.get(pathname.slice(1));
    const identity = searchParams.get("identity") ?? "";
    if (!buildCall) return [404, { message: "path is unknown" }];
    // A URL resolves the segments "." and "..", even if they are percent-encoded.
    if (pathname !== "/close" && /^\.{0,2}$/.test(identity)) return [400, { message: "identity is missing or invalid" }];
    return callAdminApi(user.room, buildCall(encodeURIComponent(identity)));
  }

  return async (request, response) => {
    const [status, body] = await route(request).catch((error) => {
      console.error(error);
      return [500, { message: "request failed" }];
    });
    response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(body));
  };
}

async function readBody(request) {
  let body = Buffer.alloc(0);
  for await (const chunk of request) {
    body = Buffer.concat([body, chunk]);
    if (body.length > MAX_BODY_BYTES) throw new Error(`body exceeds ${MAX_BODY_BYTES} bytes`);
  }
  return body;
}

// As a program, this serves a default `rsfu dev` in the current directory, and takes a name in place of a login.
if (process.argv[1] === import.meta.filename) {
  const readSecret = (name) => readFileSync(`.rsfu-dev/${name}`, "utf8").trim();
  const users = new Map([
    ["grace", { identity: "grace", name: "Grace", role: "tutor", room: "algebra" }],
    ["ada", { identity: "ada", name: "Ada", role: "student", room: "algebra" }],
  ]);
  const handler = createBackend({
    signalingUrls: ["ws://127.0.0.1:7880"],
    tokenKey: readSecret("key"),
    adminUrls: ["http://127.0.0.1:7892"],
    adminToken: readSecret("admin.token"),
    webhookSecret: readSecret("webhook.secret"),
    findUser: (request) => users.get(request.headers["x-user"]),
    handleWebhook: (id, { type, data }) => console.log(id, type, JSON.stringify(data)),
  });
  createServer(handler).listen(3000, "127.0.0.1", () => console.log("listening at http://127.0.0.1:3000"));
}
