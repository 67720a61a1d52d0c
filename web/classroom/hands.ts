/** Raised hands. A hand is an attribute, and the sequence of its event gives everyone the same queue. */

import type { ParticipantProfile, Session } from "../src/index.js";
import { createElement, getElement, renderToggle, setClickHandler } from "./dom.js";

export function enableHands(session: Session, identity: string): void {
  const renderHands = (): void => {
    const isRaised = hasRaisedHand(session.profile);
    renderToggle("hand", isRaised, isRaised ? "Lower hand" : "Raise hand");
    const queue = [session.profile, ...session.participants.values()]
      .filter(hasRaisedHand)
      .sort((first, second) => (first.attributeSequences.hand ?? 0) - (second.attributeSequences.hand ?? 0));
    getElement("hand-queue").replaceChildren(...queue.map(({ name }) => createElement("li", "", createElement("bdi", "", name))));
    getElement("hands").hidden = queue.length === 0 || session.state === "ended";
    getElement("lower-hands").hidden = !session.grants.attributes?.others?.includes("hand");
  };
  for (const event of [
    "profileChanged",
    "participantJoined",
    "participantUpdated",
    "participantLeft",
    "grantsChanged",
    "ended",
  ] as const) {
    session.on(event, renderHands);
  }
  setClickHandler(getElement("hand"), () => session.setAttributes({ hand: hasRaisedHand(session.profile) ? null : "raised" }));
  setClickHandler(getElement("lower-hands"), () => {
    const identities = [identity, ...session.participants.keys()];
    return session.changeAttributes({ participants: Object.fromEntries(identities.map((each) => [each, { hand: null }])) });
  });
}

export function hasRaisedHand({ attributes }: ParticipantProfile): boolean {
  return attributes.hand !== undefined;
}
