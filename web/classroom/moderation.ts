/** The tutor's list of students. Moderation goes through the backend, because only that may call the admin API. */

import type { RemoteParticipant, Session } from "../src/index.js";
import { moderateParticipant } from "./api.js";
import { createElement, getElement, setClickHandler } from "./dom.js";

export function enableModeration(session: Session, room: string): void {
  const items = new Map<RemoteParticipant, { element: HTMLElement; name: HTMLElement; mute: HTMLButtonElement }>();
  const addStudent = (participant: RemoteParticipant): void => {
    if (participant.attributes.role === "tutor") return;
    const name = createElement("bdi", "");
    const [mute, remove] = [createElement("button", "", "Mute"), createElement("button", "danger", "Remove")];
    setClickHandler(mute, () => moderateParticipant("mute", room, participant.identity));
    setClickHandler(remove, async () => {
      if (confirm(`Remove ${participant.name} from the class?`)) await moderateParticipant("remove", room, participant.identity);
    });
    const element = getElement("student-list").appendChild(createElement("li", "", name, mute, remove));
    items.set(participant, { element, name, mute });
  };
  const renderStudents = (): void => {
    for (const [participant, { name, mute }] of items) {
      name.textContent = participant.name;
      mute.disabled = ![...participant.tracks.values()].some(({ kind, muted }) => kind === "audio" && !muted);
    }
    getElement("students").hidden = items.size === 0 || session.profile.attributes.role !== "tutor" || session.state === "ended";
  };
  getElement("student-list").replaceChildren();
  session.on("participantJoined", addStudent);
  session.on("participantLeft", (participant) => {
    items.get(participant)?.element.remove();
    items.delete(participant);
  });
  const participantEvents = ["participantJoined", "participantUpdated", "participantLeft"] as const;
  const trackEvents = ["trackPublished", "trackUpdated", "trackUnpublished"] as const;
  for (const event of [...participantEvents, ...trackEvents, "attached", "ended"] as const) session.on(event, renderStudents);
}
