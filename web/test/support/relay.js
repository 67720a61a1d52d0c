import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { WebSocket, WebSocketServer } from "ws";

import { EmulatedLink } from "./emulated-link.js";
import { UdpRelay } from "./udp-relay.js";

const NODE_URL_PATTERN = /ws:\/\/127\.0\.0\.1:\d+/g;
/** Matches in a description, and in a standby's `continues`. */
const UDP_CANDIDATE_PORT_PATTERN = /(?<= udp \d+ \S+ |"candidates":\["[\d.]+:)\d+/g;
const TCP_CANDIDATE_PATTERN = /a=candidate:\S+ 1 tcp [^\\]*\\r\\n/g;

/**
 * The network of one browser. It carries signaling and UDP media, by rewriting the node URLs and the
 * candidates in the messages, so the page runs the SDK unmodified.
 */
export class Relay {
  /** Drops everything, without closing a connection. */
  isDown = false;
  /** Drops WebSocket and HTTP traffic only. */
  isSignalingDown = false;
  /** Drops the WebSocket traffic of the nodes with these URLs. */
  unreachableUrls = new Set();
  /** Drops UDP, and reveals the nodes' TCP candidates, which would otherwise bypass the relay. */
  isTcpOnly = false;
  /** Gets the sender, the message and the URL of the node, and may return a replacement. It is awaited, and thus delays the later ones in the same direction. */
  inspectMessage = () => {};
  /** Returns the delay of a UDP packet from the browser. */
  getUplinkDelayMs = () => 0;
  /** Gets the sender, a UDP packet and the node's port, and returns whether the packet passes. */
  filterPacket = () => true;
  link = new EmulatedLink();
  #relayUrls = new Map();
  #nodeUrls = new Map();
  #udpRelays = new Map();
  #cleanups = [];
  #addressIndex = 0;
  #isStopped = false;

  static async start(nodeUrls) {
    const relay = new Relay();
    for (const nodeUrl of nodeUrls) await relay.#listenForNode(nodeUrl);
    return relay;
  }

  stop() {
    this.#isStopped = true;
    for (const runCleanup of this.#cleanups) runCleanup();
  }

  rewriteUrls(text) {
    return text.replace(NODE_URL_PATTERN, (url) => this.#relayUrls.get(url));
  }

  /** Delays the messages of the nodes until the returned function is called. */
  holdNodeMessages() {
    let releaseMessages;
    const released = new Promise((resolve) => (releaseMessages = resolve));
    this.inspectMessage = (sender) => (sender === "node" ? released : undefined);
    return () => releaseMessages();
  }

  /** Makes every existing socket of the browser useless, without telling the browser. */
  changeAddress() {
    this.#addressIndex++;
    for (const { udpRelay } of this.#udpRelays.values()) udpRelay.dropExistingFlows();
  }

  /** Returns the port for `filterPacket` of the node that the browser reaches at `relayPort`. */
  async findNodePort(relayPort) {
    for (const [nodePort, { port }] of this.#udpRelays) if ((await port) === relayPort) return nodePort;
  }

  #dropsSignaling(nodeUrl) {
    return this.isDown || this.isSignalingDown || this.unreachableUrls.has(nodeUrl);
  }

  async #listenForNode(nodeUrl) {
    const server = createServer((_, response) => this.#dropsSignaling(nodeUrl) || response.end());
    server.on("connection", (socket) => {
      socket.on("error", () => socket.destroy());
      this.#cleanups.push(() => socket.destroy());
    });
    server.on("upgrade", (...upgrade) => this.#dropsSignaling(nodeUrl) || this.#connectToNode(nodeUrl, ...upgrade));
    await once(server.listen(0, "127.0.0.1"), "listening");
    this.#cleanups.push(() => server.close());
    const relayUrl = `ws://127.0.0.1:${server.address().port}`;
    this.#relayUrls.set(nodeUrl, relayUrl);
    this.#nodeUrls.set(relayUrl, nodeUrl);
  }

  #connectToNode(nodeUrl, request, socket, head) {
    const node = new WebSocket(nodeUrl + request.url, request.headers["sec-websocket-protocol"]);
    this.#cleanups.push(() => node.terminate());
    node.on("error", () => socket.destroy());
    node.on("open", () =>
      new WebSocketServer({ noServer: true }).handleUpgrade(request, socket, head, (browser) => {
        this.#forwardMessages("browser", nodeUrl, browser, node, (text) =>
          text.replace(NODE_URL_PATTERN, (url) => this.#nodeUrls.get(url)),
        );
        this.#forwardMessages("node", nodeUrl, node, browser, (text) => this.#rewriteCandidates(this.rewriteUrls(text)));
      }),
    );
  }

  #forwardMessages(sender, nodeUrl, source, destination, rewriteText) {
    const addressIndex = this.#addressIndex;
    let lastDelivery = Promise.resolve();
    const queueDelivery = (deliver) => {
      if (this.#dropsSignaling(nodeUrl) || addressIndex !== this.#addressIndex) return;
      const delayMs = this.link[sender === "node" ? "downlink" : "uplink"].getMessageDelayMs();
      lastDelivery = Promise.all([lastDelivery, delayMs > 0 && sleep(delayMs)]).then(deliver);
    };
    source.on("close", () => queueDelivery(() => destination.close()));
    source.on("message", (data) =>
      queueDelivery(async () => {
        const message = JSON.parse(data);
        const replacement = await this.inspectMessage(sender, message, nodeUrl);
        destination.send(await rewriteText(JSON.stringify(replacement ?? message)));
      }),
    );
  }

  async #rewriteCandidates(text) {
    const ports = new Map();
    for (const nodePort of text.match(UDP_CANDIDATE_PORT_PATTERN) ?? []) ports.set(nodePort, await this.#getUdpPort(nodePort));
    const rewrittenText = text.replace(UDP_CANDIDATE_PORT_PATTERN, (nodePort) => ports.get(nodePort));
    return this.isTcpOnly ? rewrittenText : rewrittenText.replace(TCP_CANDIDATE_PATTERN, "");
  }

  /** Returns the port that leads to `nodePort`. */
  #getUdpPort(nodePort) {
    // A message that was delayed past `stop` must not open a socket, which would keep the process running.
    if (this.#isStopped) return nodePort;
    if (!this.#udpRelays.has(nodePort)) {
      const udpRelay = new UdpRelay();
      const port = udpRelay.listen(Number(nodePort), {
        link: this.link,
        isBlocked: () => this.isDown || this.isTcpOnly,
        getUplinkDelayMs: (packet) => this.getUplinkDelayMs(packet),
        filterPacket: (sender, packet) => this.filterPacket(sender, packet, nodePort),
      });
      this.#udpRelays.set(nodePort, { udpRelay, port });
      this.#cleanups.push(() => udpRelay.stop());
    }
    return this.#udpRelays.get(nodePort).port;
  }
}
