/** The example classroom that `rsfu dev` serves. Its page is in internal/tools/devserver/static. */

import { LocalTrack, Session } from "../src/index.js";
import { fetchToken, type Login } from "./api.js";
import { runClusterPanel } from "./cluster-panel.js";
import { enableScreenSharing, showLocalParticipant } from "./controls.js";
import { getElement, setBadge, setClickHandler, showError } from "./dom.js";
import { showRemoteParticipants } from "./remote-tiles.js";

/** A reload joins again with the stored identity, which replaces the session without a `left` event. */
const LOGIN_STORAGE_KEY = "login";

const joinForm = getElement("join-form") as HTMLFormElement;

/** A missing or refused device leaves the other one usable. One that the user has muted in this tab starts muted. */
async function captureTracks(): Promise<LocalTrack[]> {
  const tracks = [];
  for (const constraints of [{ audio: true }, { video: { width: 640, height: 360 } }]) {
    const stream = await navigator.mediaDevices.getUserMedia(constraints).catch(showError);
    for (const source of stream?.getTracks() ?? []) tracks.push(new LocalTrack(source));
  }
  return tracks;
}

async function joinClass(login: Login): Promise<void> {
  joinForm.hidden = true;
  const credentials = await fetchToken(login);
  const tracks = await captureTracks();
  const session = new Session();
  session.on("stateChanged", (state) => setBadge(getElement("connection-state"), state));
  session.on("warning", console.warn);
  session.on("ended", (reason) => {
    sessionStorage.removeItem(LOGIN_STORAGE_KEY);
    for (const track of tracks) track.source.stop();
    getElement("grid").hidden = getElement("controls").hidden = true;
    if (reason.code === "session_left") location.reload();
    else showError(`The session has ended (${reason.message}). Reload the page to join again.`);
  });
  showLocalParticipant(session, login.name, tracks);
  showRemoteParticipants(session);
  enableScreenSharing(session);
  setClickHandler(getElement("leave"), () => session.leave());
  setBadge(getElement("connection-state"), session.state);
  await session.join({ ...credentials, tracks });
  sessionStorage.setItem(LOGIN_STORAGE_KEY, JSON.stringify(login));
  getElement("room-name").textContent = login.room;
  getElement("grid").hidden = getElement("controls").hidden = false;
}

joinForm.onsubmit = (event) => {
  event.preventDefault();
  const fields = Object.fromEntries(new FormData(joinForm)) as Omit<Login, "identity">;
  joinClass({ ...fields, identity: crypto.randomUUID() }).catch(showError);
};

const storedLogin = sessionStorage.getItem(LOGIN_STORAGE_KEY);
if (storedLogin) joinClass(JSON.parse(storedLogin) as Login).catch(showError);
runClusterPanel().catch(showError);
