/** Reports the packet time that the replica to which the client sends asks of its microphone. */

import type { Client } from "./model.js";

export function reportPacketTime(client: Client): void {
  const packetTimeMs = client.activeLink?.connection?.packetTimeMs ?? 0;
  if (packetTimeMs === client.packetTimeMs) return;
  client.packetTimeMs = packetTimeMs;
  client.effects.push({ media: { type: "setPacketTime", packetTimeMs } });
}
