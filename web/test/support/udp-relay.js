import { createSocket } from "node:dgram";
import { once } from "node:events";

import { MEDIA_IP } from "./cluster.js";

/** A NAT in front of one UDP port of a node. */
export class UdpRelay {
  #listener = createSocket("udp4");
  /** The socket toward the node, by the browser's source port. */
  #mappings = new Map();
  #deadPorts = new Set();

  /** Returns the port that leads to `nodePort`. Packets are dropped while `isBlocked` returns true. */
  async listen(nodePort, { isBlocked, getUplinkDelayMs, filterPacket, link }) {
    this.#listener.on("message", (packet, source) => {
      const canPass = () => !isBlocked() && !this.#deadPorts.has(source.port);
      if (!this.#mappings.has(source.port)) {
        const deliverReply = (reply) =>
          this.#mappings.has(source.port) && this.#listener.send(reply, source.port, source.address);
        const sendReply = (reply) => canPass() && filterPacket("node", reply) && link.downlink.sendDatagram(reply, deliverReply);
        this.#mappings.set(source.port, createSocket("udp4", sendReply).bind(0, MEDIA_IP));
      }
      if (!filterPacket("browser", packet)) return;
      const deliverPacket = () => this.#mappings.get(source.port)?.send(packet, nodePort, MEDIA_IP);
      const sendPacket = () => canPass() && link.uplink.sendDatagram(packet, deliverPacket);
      const delayMs = getUplinkDelayMs(packet);
      if (delayMs > 0) setTimeout(sendPacket, delayMs);
      else sendPacket();
    });
    await once(this.#listener.bind(0, MEDIA_IP), "listening");
    return this.#listener.address().port;
  }

  /** Drops, from now on, the packets of every socket that the browser has used. */
  dropExistingFlows() {
    this.#deadPorts = new Set(this.#mappings.keys());
  }

  stop() {
    for (const socket of [this.#listener, ...this.#mappings.values()]) socket.close();
    this.#mappings.clear();
  }
}
