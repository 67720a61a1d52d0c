import { LocalTrack, Session } from "@wovenleaf/rsfu";

export async function joinCall(urls, token) {
  const devices = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
  const tracks = devices.getTracks().map((source) => new LocalTrack(source));
  const elements = new Map();

  const session = new Session();
  session.on("trackPublished", (track) => {
    elements.set(track, document.body.appendChild(track.attach()));
  });
  session.on("trackUnpublished", (track) => {
    elements.get(track).remove();
    elements.delete(track);
  });
  session.on("stateChanged", (state) => (document.title = state));
  await session.join({ urls, token, tracks });
  return session;
}
