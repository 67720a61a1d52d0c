/** Reports the quality of the participants' connections, according to the replica to which the client sends. */

import type { Client } from "./model.js";

export function reportQuality({ activeLink, effects }: Client): void {
  const connection = activeLink?.connection;
  if (!connection?.pendingQuality) return;
  effects.push({ session: { type: "qualityReceived", degraded: connection.pendingQuality.participants ?? [] } });
  connection.pendingQuality = undefined;
}
