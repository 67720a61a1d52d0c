/** The user's own tile, and the buttons that change what is published. */

import { LocalTrack, type Session } from "../src/index.js";
import { captureCameraAgain, releaseCameraIfMuted } from "./camera.js";
import { getElement, renderToggle, setClickHandler, showError } from "./dom.js";
import { describeError } from "./errors.js";
import { Tile } from "./tile.js";

/** With any of the filters for speech, Chromium captures one channel. */
const MUSIC_CONSTRAINTS = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
/** Offers the audio of a tab only: that of the whole system would send the call back to its participants. */
const DISPLAY_OPTIONS = { audio: MUSIC_CONSTRAINTS, systemAudio: "exclude", windowAudio: "exclude" };

export function showLocalParticipant(session: Session, identity: string, tracks: LocalTrack[]): void {
  const microphone = tracks.find((track) => track.kind === "audio");
  const camera = tracks.find((track) => track.kind === "video");
  const tile = new Tile("camera");
  if (camera) tile.video.srcObject = new MediaStream([camera.source]);

  const renderState = (): void => {
    const isMuted = !isSending(microphone);
    const isCameraOff = !isSending(camera);
    tile.renderState({
      profile: session.profile,
      note: "you",
      badge: isMuted ? "muted" : "",
      showsVideo: !isCameraOff,
    });
    renderToggle("microphone", isMuted, isMuted ? "Unmute" : "Mute");
    renderToggle("camera", isCameraOff, isCameraOff ? "Start camera" : "Stop camera");
  };
  // This follows a mute by the user, by a moderator, or from before a reload.
  const handleMuteChange = (): void => {
    if (camera) releaseCameraIfMuted(camera).catch(showError);
    renderState();
  };
  for (const [id, track] of Object.entries({ microphone, camera })) {
    const button = getElement(id) as HTMLButtonElement;
    button.hidden = !track;
    if (!track) continue;
    setClickHandler(button, async () => {
      if (track === camera && track.muted) {
        button.disabled = true;
        await captureCameraAgain(track).finally(() => (button.disabled = false));
        tile.video.srcObject = new MediaStream([track.source]);
      }
      const change = session.setMuted(track, !track.muted);
      handleMuteChange();
      await change;
    });
    session.on("localTrackUpdated", (updated) => {
      // After the user's own mute, the button is already active.
      if (updated === track && track.muted && session.state === "connected" && !button.classList.contains("active"))
        showError(`A moderator has turned your ${id} off.`);
    });
    session.on("localTrackUnpublished", (unpublished) => {
      if (unpublished !== track) return;
      track.source.stop();
      button.hidden = true;
      showError(`Your ${id} was disconnected, or a moderator has turned it off. Reload the page to try it again.`);
      renderState();
    });
  }
  session.on("localTrackUpdated", handleMuteChange);
  session.on("profileChanged", renderState);
  for (const event of ["speakersChanged", "qualityChanged"] as const)
    session.on(event, () => tile.renderActivity(session, identity));
  session.on("ended", () => tile.remove());
  handleMuteChange();
}

function isSending(track: LocalTrack | undefined): boolean {
  return track?.source.readyState === "live" && !track.muted;
}

export function enableScreenSharing(session: Session): void {
  const tracks = new Set<LocalTrack>();
  const listMutedTracks = (): LocalTrack[] => [...tracks].filter((track) => track.muted);
  const renderButtons = (): void => {
    renderToggle("screen", tracks.size > 0, tracks.size > 0 ? "Stop sharing" : "Share screen");
    getElement("unmute-screen").hidden = listMutedTracks().length === 0;
  };
  renderButtons();
  // The browsers of phones cannot share a screen.
  getElement("screen").hidden = !("getDisplayMedia" in navigator.mediaDevices);
  // A moderator's mute of a device covers the screen too, and each kind needs its own unmute.
  session.on("localTrackUpdated", (track) => {
    if (tracks.has(track) && track.muted)
      showError(`A moderator has muted your screen${track.kind === "screen" ? "" : "'s sound"}.`);
    renderButtons();
  });
  setClickHandler(getElement("unmute-screen"), () =>
    Promise.all(listMutedTracks().map((track) => session.setMuted(track, false))),
  );
  session.on("localTrackUnpublished", (track) => {
    if (!tracks.delete(track)) return;
    track.source.stop();
    renderButtons();
  });
  session.on("ended", () => tracks.forEach((track) => track.source.stop()));
  setClickHandler(getElement("screen"), async () => {
    if (tracks.size > 0) {
      await Promise.all([...tracks].map((track) => session.unpublish(track)));
      return;
    }
    const stream = await navigator.mediaDevices.getDisplayMedia(DISPLAY_OPTIONS).catch((error: unknown) => {
      showError(`Your screen is not shared. ${describeError(error)}`);
    });
    for (const source of stream?.getTracks() ?? []) {
      tracks.add(new LocalTrack(source, { kind: source.kind === "audio" ? "screen_audio" : "screen" }));
    }
    renderButtons();
    const publishTrack = (track: LocalTrack): Promise<void> =>
      session.publish(track).catch((error: unknown) => {
        // The session may have ended while the user chose a screen.
        track.source.stop();
        throw error;
      });
    await Promise.all([...tracks].map(publishTrack));
  });
}
