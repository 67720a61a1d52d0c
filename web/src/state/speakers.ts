/** Reports who speaks, according to the replica to which the client sends. */

import type { Client } from "./model.js";

export function reportSpeakers(client: Client): void {
  const identities = client.activeLink?.connection?.speakers ?? [];
  if (identities.length === client.speakers.length && identities.every((identity, index) => identity === client.speakers[index]))
    return;
  client.speakers = identities;
  client.effects.push({ session: { type: "speakersChanged", identities } });
}
