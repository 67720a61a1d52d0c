/** The example classroom that `rsfu dev` serves. Its page is in internal/tools/devserver/static. */

import { LocalTrack, RsfuError, Session } from "../src/index.js";
import { fetchToken, type Login } from "./api.js";
import { enableChat, showChatHistory } from "./chat.js";
import { runClusterPanel } from "./cluster-panel.js";
import { enableScreenSharing, showLocalParticipant } from "./controls.js";
import { formatError, getElement, setBadge, setClickHandler, showError } from "./dom.js";
import { showRemoteParticipants } from "./remote-tiles.js";

/** A reload joins again with the stored identity, which replaces the session without a `left` event. */
const LOGIN_STORAGE_KEY = "login";
/** Precedes a name. Its identity outlives the login, so that the next join replaces a session whose leave has reached no node. */
const IDENTITY_KEY_PREFIX = "identity.";
const DEVICE_CONSTRAINTS = { microphone: { audio: true }, camera: { video: { width: 640, height: 360 } } };

const joinForm = getElement("join-form") as HTMLFormElement;

/** A missing or refused device leaves the other one usable. One that the user has muted in this tab starts muted. */
async function captureTracks(): Promise<LocalTrack[]> {
  const tracks = [];
  for (const [device, constraints] of Object.entries(DEVICE_CONSTRAINTS)) {
    const stream = await navigator.mediaDevices.getUserMedia(constraints).catch((error: unknown) => {
      getElement("notice").append(`Your ${device} is unavailable (${String(error)}). Connect or allow it, and reload the page. `);
    });
    for (const source of stream?.getTracks() ?? []) tracks.push(new LocalTrack(source));
  }
  return tracks;
}

async function joinClass(login: Login): Promise<void> {
  joinForm.hidden = true;
  getElement("notice").textContent = "";
  const credentials = await fetchToken(login);
  const tracks = await captureTracks();
  const session = new Session();
  session.on("stateChanged", (state) => setBadge(getElement("connection-state"), state));
  session.on("warning", console.warn);
  session.on("ended", (reason) => {
    for (const track of tracks) track.source.stop();
    // The identity now belongs to a duplicate of this tab.
    if (reason.code === "session_replaced") sessionStorage.removeItem(IDENTITY_KEY_PREFIX + login.name);
    showJoinForm(login, reason.code === "session_left" ? "" : `The session has ended (${reason.message}).`);
  });
  showLocalParticipant(session, login.name, tracks);
  showRemoteParticipants(session);
  enableScreenSharing(session);
  enableChat(session);
  setClickHandler(getElement("leave"), () => {
    sessionStorage.removeItem(LOGIN_STORAGE_KEY);
    return session.leave();
  });
  setBadge(getElement("connection-state"), session.state);
  await session.join({ ...credentials, tracks });
  sessionStorage.setItem(LOGIN_STORAGE_KEY, JSON.stringify(login));
  getElement("room-name").textContent = login.room;
  getElement("grid").hidden = getElement("controls").hidden = false;
  showChatHistory(session).catch((error: unknown) => session.state !== "ended" && showError(error));
}

/** Does not reload the page, because the SDK may still be delivering a leave. */
function showJoinForm({ name, room }: Login, notice: string): void {
  sessionStorage.removeItem(LOGIN_STORAGE_KEY);
  for (const [field, value] of Object.entries({ name, room }))
    (joinForm.elements.namedItem(field) as HTMLInputElement).value = value;
  getElement("grid").hidden = getElement("controls").hidden = true;
  getElement("room-name").textContent = "classroom";
  getElement("notice").textContent = notice;
  setBadge(getElement("connection-state"), "");
  joinForm.hidden = false;
}

function startJoin(login: Login): void {
  joinClass(login).catch((error: unknown) => {
    const isTimeout = error instanceof RsfuError && error.code === "join_timeout";
    const cause = isTimeout ? "no server responded" : formatError(error).trim();
    showJoinForm(login, `Could not join the class (${cause}). Press Join to try again.`);
  });
}

joinForm.onsubmit = (event) => {
  event.preventDefault();
  const { name, room } = Object.fromEntries(new FormData(joinForm)) as Omit<Login, "identity">;
  const identity = sessionStorage.getItem(IDENTITY_KEY_PREFIX + name.trim()) ?? crypto.randomUUID();
  sessionStorage.setItem(IDENTITY_KEY_PREFIX + name.trim(), identity);
  startJoin({ name: name.trim(), room: room.trim(), identity });
};

const storedLogin = sessionStorage.getItem(LOGIN_STORAGE_KEY);
if (storedLogin) startJoin(JSON.parse(storedLogin) as Login);
runClusterPanel().catch(showError);
