/** The example classroom that `rsfu dev` serves. Its page is in internal/tools/devserver/static. */

import { LocalTrack, Session } from "../src/index.js";
import { fetchToken, type Login } from "./api.js";
import { CAMERA_SIZE } from "./camera.js";
import { CHAT_TOPIC, enableChat, showMessage } from "./chat.js";
import { runClusterPanel } from "./cluster-panel.js";
import { enableScreenSharing, showLocalParticipant } from "./controls.js";
import { getElement, setBadge, setClickHandler, showError } from "./dom.js";
import { describeError } from "./errors.js";
import { enableGroups } from "./groups.js";
import { enableHands } from "./hands.js";
import { enableModeration } from "./moderation.js";
import { showRemoteParticipants } from "./remote-tiles.js";
import { BOARD_TOPIC, enableWhiteboard, showStroke } from "./whiteboard.js";

/** A reload joins again with the stored identity, which replaces the session without a `left` event. */
const LOGIN_STORAGE_KEY = "login";
/**
 * Precedes a name in `localStorage`, which stands in for an account. With the same identity, a join from a new tab replaces the
 * session of a closed one instead of appearing beside it.
 */
const IDENTITY_KEY_PREFIX = "identity.";
const DEVICE_CONSTRAINTS = { microphone: { audio: true }, camera: { video: CAMERA_SIZE } };

const joinForm = getElement("join-form") as HTMLFormElement;

/** A missing or refused device leaves the other one usable. One that the user has muted in this tab starts muted. */
async function captureTracks(): Promise<LocalTrack[]> {
  const tracks = [];
  for (const [device, constraints] of Object.entries(DEVICE_CONSTRAINTS)) {
    const stream = await navigator.mediaDevices.getUserMedia(constraints).catch((error: unknown) => {
      getElement("notice").append(`Your ${device} is unavailable. ${describeError(error)} To try again, reload the page. `);
    });
    for (const source of stream?.getTracks() ?? []) tracks.push(new LocalTrack(source));
  }
  return tracks;
}

async function joinClass(login: Login): Promise<void> {
  showView("progress", "Joining the class…");
  getElement("notice").textContent = "";
  const credentials = await fetchToken(login);
  const tracks = await captureTracks();
  const session = new Session();
  session.on("stateChanged", (state) => setBadge(getElement("connection-state"), state));
  session.on("warning", console.warn);
  session.on("ended", (reason) => {
    for (const track of tracks) track.source.stop();
    showJoinForm(login, reason.code === "session_left" ? "" : describeError(reason));
  });
  session.on("recordingChanged", (isRecording) => (getElement("recording").hidden = !isRecording));
  showLocalParticipant(session, login.identity, tracks);
  showRemoteParticipants(session);
  enableScreenSharing(session);
  enableChat(session);
  enableHands(session, login.identity);
  enableWhiteboard(session);
  enableGroups(session, login.room);
  enableModeration(session, login.room);
  setClickHandler(getElement("leave"), () => {
    sessionStorage.removeItem(LOGIN_STORAGE_KEY);
    showView("progress", "Leaving the class…");
    return session.leave();
  });
  setBadge(getElement("connection-state"), session.state);
  await session.join({ ...credentials, tracks });
  sessionStorage.setItem(LOGIN_STORAGE_KEY, JSON.stringify(login));
  getElement("room-name").textContent = login.room;
  showView("class");
  const startHistory = (includeLive: boolean): void =>
    void showHistory(session, includeLive).catch((error: unknown) => session.state !== "ended" && showError(error));
  session.on("groupChanged", () => startHistory(true));
  startHistory(false);
}

/** Shows the chat and the strokes from before the join, or with `includeLive` those of a group that the session has entered. */
async function showHistory(session: Session, includeLive: boolean): Promise<void> {
  for await (const message of session.readHistory({ includeLive })) {
    if (message.topic === CHAT_TOPIC) showMessage(message);
    if (message.topic === BOARD_TOPIC) showStroke(session, message);
  }
}

function showView(view: "form" | "progress" | "class", progressText = ""): void {
  joinForm.hidden = view !== "form";
  getElement("progress").textContent = progressText;
  for (const id of ["media", "controls", "chat"]) getElement(id).hidden = view !== "class";
}

/** Does not reload the page, because the SDK may still be delivering a leave. */
function showJoinForm({ name, room, role }: Login, notice: string): void {
  sessionStorage.removeItem(LOGIN_STORAGE_KEY);
  for (const [field, value] of Object.entries({ name, room, role }))
    (joinForm.elements.namedItem(field) as HTMLInputElement).value = value;
  getElement("recording").hidden = true;
  getElement("room-name").textContent = "classroom";
  getElement("notice").textContent = notice;
  setBadge(getElement("connection-state"), "");
  showView("form");
}

function startJoin(login: Login): void {
  joinClass(login).catch((error: unknown) => showJoinForm(login, `Could not join the class. ${describeError(error)}`));
}

joinForm.onsubmit = (event) => {
  event.preventDefault();
  const { name, room, role } = Object.fromEntries(new FormData(joinForm)) as Omit<Login, "identity">;
  const identity = localStorage.getItem(IDENTITY_KEY_PREFIX + name.trim()) ?? crypto.randomUUID();
  localStorage.setItem(IDENTITY_KEY_PREFIX + name.trim(), identity);
  startJoin({ name: name.trim(), room: room.trim(), role, identity });
};

const storedLogin = sessionStorage.getItem(LOGIN_STORAGE_KEY);
if (storedLogin) startJoin(JSON.parse(storedLogin) as Login);
runClusterPanel().catch(showError);
