// Runs in the page: a member of a lesson on LiveKit, with the SDK's defaults and its two options for adapting to the layout.

/* global LivekitClient */

const SOURCES = { audio: "microphone", video: "camera", screen: "screen_share" };

/** Sends the page's media to `relayPort` instead of `serverPort`. */
function redirectCandidates([serverPort, relayPort]) {
  const rewrite = (text) => text.replaceAll(` ${serverPort} typ host`, ` ${relayPort} typ host`);
  const { addIceCandidate, setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addIceCandidate = function ({ candidate, sdpMid, sdpMLineIndex }) {
    return addIceCandidate.call(this, { candidate: rewrite(candidate), sdpMid, sdpMLineIndex });
  };
  RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
    return setRemoteDescription.call(this, { type, sdp: rewrite(sdp) });
  };
}

/** `sources` maps each kind to its MediaStreamTrack. `playTrack`, if set, gets each remote track in the form of rsfu's. */
export async function joinLiveKit({ url, token, ports }, sources, playTrack) {
  if (ports) redirectCandidates(ports);
  const room = new LivekitClient.Room({ adaptiveStream: true, dynacast: true });
  room.on("trackSubscribed", (track, _, participant) => {
    const kind = Object.keys(SOURCES).find((name) => SOURCES[name] === track.source);
    playTrack({ kind, participant, attach: () => track.attach(), getStats: () => track.getRTCStatsReport() });
  });
  await room.connect(url, token, { autoSubscribe: playTrack !== undefined, rtcConfig: { iceServers: [] } });
  for (const [kind, source] of sources) await room.localParticipant.publishTrack(source, { source: SOURCES[kind] });
}
