/** The IPv4 and UDP headers. */
const HEADER_BYTES = 28;
/** A datagram that would wait longer at the bottleneck is dropped. */
const MAX_QUEUE_MS = 150;

/** One direction of a link: a bottleneck with a queue, and then a fixed delay. It keeps the order of its datagrams. */
class Direction {
  kbps = Infinity;
  delayMs = 0;
  deliveredBytes = 0;
  #idleTime = 0;
  #deliveries = [];

  sendDatagram(datagram, deliver) {
    const now = performance.now();
    if (this.#idleTime - now > MAX_QUEUE_MS) return;
    const byteCount = datagram.length + HEADER_BYTES;
    this.deliveredBytes += byteCount;
    this.#idleTime = Math.max(this.#idleTime, now) + (8 * byteCount) / this.kbps;
    if (this.#deliveries.push({ time: this.#idleTime + this.delayMs, datagram, deliver }) === 1) this.#deliverDueDatagrams();
  }

  /** Returns the delay of a signaling message, which waits behind the queue but takes none of the capacity. */
  getMessageDelayMs() {
    return Math.max(this.#idleTime - performance.now(), 0) + this.delayMs;
  }

  #deliverDueDatagrams = () => {
    while (this.#deliveries[0]?.time <= performance.now()) {
      const { datagram, deliver } = this.#deliveries.shift();
      deliver(datagram);
    }
    if (this.#deliveries.length > 0) setTimeout(this.#deliverDueDatagrams, this.#deliveries[0].time - performance.now());
  };
}

/** The access link of one browser, which all of its connections share. It starts without a limit or a delay. */
export class EmulatedLink {
  uplink = new Direction();
  downlink = new Direction();

  /** `kbps` applies to each direction. */
  setConditions({ kbps = Infinity, rttMs = 0 }) {
    for (const direction of [this.uplink, this.downlink]) Object.assign(direction, { kbps, delayMs: rttMs / 2 });
  }
}
