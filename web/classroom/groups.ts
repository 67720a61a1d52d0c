/** Breakout groups. The backend assigns the students, and the tutor enters a group with its own grant. */

import type { Session } from "../src/index.js";
import { replaceGroups } from "./api.js";
import { createElement, getElement, renderToggle, setBadge, setClickHandler } from "./dom.js";

const STUDENTS_PER_GROUP = 2;

export function enableGroups(session: Session, room: string): void {
  const renderGroups = (): void => {
    const namesByGroup = new Map<string, string[]>([["main", []]]);
    for (const { name, group } of [...session.participants.values(), { name: "you", group: session.group }])
      namesByGroup.set(group, [...(namesByGroup.get(group) ?? []), name]);
    const hasGroups = [...namesByGroup.keys()].some((group) => group !== "main");
    const isTutor = session.grants.groups?.includes("*") ?? false;
    const items = [...namesByGroup.keys()].sort().map((group) => createGroupItem(group, namesByGroup.get(group) ?? [], isTutor));
    getElement("group-list").replaceChildren(...(hasGroups ? items : []));
    getElement("groups").hidden = !(hasGroups || isTutor) || session.state === "ended";
    getElement("split").hidden = !isTutor;
    getElement("address-all").hidden = !isTutor || !hasGroups;
    renderToggle("split", hasGroups, hasGroups ? "End groups" : "Split into groups");
    renderToggle("address-all", session.group === "*", session.group === "*" ? "Stop addressing all" : "Address all");
    setBadge(getElement("group"), hasGroups && session.state !== "ended" ? describeGroup(session.group) : "");
    setClickHandler(getElement("split"), () => replaceGroups(room, hasGroups ? {} : splitStudents(session)));
  };
  const createGroupItem = (group: string, names: string[], isTutor: boolean): HTMLElement => {
    const visit = createElement("button", "", "Visit");
    visit.hidden = !isTutor || group === session.group || group === "*";
    setClickHandler(visit, () => session.enterGroup(group));
    const heading = createElement("div", "", createElement("strong", "", describeGroup(group)), visit);
    return createElement("li", "", heading, createElement("bdi", "", names.join(", ")));
  };
  const events = ["attached", "groupChanged", "participantJoined", "participantUpdated", "participantLeft", "ended"] as const;
  for (const event of events) session.on(event, renderGroups);
  setClickHandler(getElement("address-all"), () => session.enterGroup(session.group === "*" ? "main" : "*"));
}

/** The names are new each time, because a member reads the earlier messages of its group's name. */
function splitStudents(session: Session): Record<string, string[]> {
  const students = [...session.participants.values()].filter(({ attributes }) => attributes.role !== "tutor");
  const [groups, round]: [Record<string, string[]>, string] = [{}, crypto.randomUUID().slice(0, 8)];
  for (const [index, { identity }] of students.entries())
    (groups[`${1 + Math.floor(index / STUDENTS_PER_GROUP)}.${round}`] ??= []).push(identity);
  return groups;
}

export function describeGroup(group: string): string {
  if (group === "*") return "addressing all";
  return group === "main" ? "main group" : `group ${group.split(".")[0]}`;
}
