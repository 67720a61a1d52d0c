/** The user's own tile, and the buttons that change what is published. */

import { LocalTrack, type Session } from "../src/index.js";
import { getElement, setClickHandler } from "./dom.js";
import { Tile } from "./tile.js";

export function showLocalParticipant(session: Session, name: string, tracks: LocalTrack[]): void {
  const microphone = tracks.find((track) => track.kind === "audio");
  const camera = tracks.find((track) => track.kind === "video");
  const tile = new Tile("camera");
  if (camera) tile.video.srcObject = new MediaStream([camera.source]);

  const renderState = (): void => {
    const isMuted = microphone?.muted ?? true;
    const isCameraOff = camera?.muted ?? true;
    tile.renderState({ name: `${name} (you)`, badge: isMuted ? "muted" : "", showsVideo: !isCameraOff });
    renderToggle("microphone", isMuted, isMuted ? "Unmute" : "Mute");
    renderToggle("camera", isCameraOff, isCameraOff ? "Start camera" : "Stop camera");
  };
  for (const [id, track] of Object.entries({ microphone, camera })) {
    getElement(id).hidden = !track;
    if (!track) continue;
    setClickHandler(getElement(id), () => {
      const change = session.setMuted(track, !track.muted);
      renderState();
      return change;
    });
  }
  session.on("localTrackUpdated", renderState);
  renderState();
}

export function enableScreenSharing(session: Session): void {
  let screen: LocalTrack | undefined;
  session.on("localTrackUnpublished", (track) => {
    if (track !== screen) return;
    track.source.stop();
    screen = undefined;
    renderToggle("screen", false, "Share screen");
  });
  setClickHandler(getElement("screen"), async () => {
    if (screen) return session.unpublish(screen);
    const [source] = (await navigator.mediaDevices.getDisplayMedia()).getVideoTracks();
    if (!source) return;
    screen = new LocalTrack(source, { kind: "screen" });
    renderToggle("screen", true, "Stop sharing");
    await session.publish(screen);
  });
}

function renderToggle(id: string, isActive: boolean, label: string): void {
  getElement(id).textContent = label;
  getElement(id).classList.toggle("active", isActive);
}
