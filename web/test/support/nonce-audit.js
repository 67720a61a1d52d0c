const MIN_RTP_BYTES = 22;

/** Returns the SSRC, the sequence number and the payload type of an SRTP packet, or undefined for another protocol. */
export function readRtpHeader(packet) {
  const isRtcp = packet[1] >= 192 && packet[1] <= 223;
  if (packet.length < MIN_RTP_BYTES || packet[0] >> 6 !== 2 || isRtcp) return undefined;
  return { ssrc: packet.readUInt32BE(8), sequenceNumber: packet.readUInt16BE(2), payloadType: packet[1] & 0x7f };
}

/**
 * Finds SRTP packets that have one nonce and different bytes. Until a stream's sequence numbers wrap, its nonce is
 * determined by the key, the SSRC and the sequence number.
 */
export class NonceAudit {
  /** The key of each packet that differed from an earlier one. */
  reusedKeys = [];
  #packets = new Map();

  /** `keyName` identifies the sender and the transport. Returns whether an earlier packet had this nonce. */
  addPacket(keyName, packet) {
    const header = readRtpHeader(packet);
    if (!header) return false;
    const key = `${keyName} SSRC ${header.ssrc} payload type ${header.payloadType} number ${header.sequenceNumber}`;
    const previous = this.#packets.get(key);
    if (!previous) this.#packets.set(key, packet);
    else if (!previous.equals(packet)) this.reusedKeys.push(key);
    return previous !== undefined;
  }
}
