/** Sets the parameters of Opus. A browser takes an encoder's from the remote description, and a decoder's from the local one. */

/** A silent microphone then sends 2.5 packets a second instead of 50. */
const SPEECH_PARAMETERS = "usedtx=1";
/** Without these, a browser encodes one channel at 32 kbit/s. */
const MUSIC_PARAMETERS = "stereo=1;maxaveragebitrate=128000";
const STEREO_PARAMETER = "stereo=1";

/** Returns one `section` of a node's description with the parameters for speech or music, if it has Opus. */
export function configureOpusEncoder(section: string, isMusic: boolean): string {
  return appendParameters(section, isMusic ? MUSIC_PARAMETERS : SPEECH_PARAMETERS);
}

/** Returns one `section` of a node's description with which the encoder sends packets of `packetTimeMs`, unless that is 0. */
export function setPacketTime(section: string, packetTimeMs: number): string {
  return packetTimeMs === 0 ? section : section.replace(/^a=rtpmap:\d+ opus\//m, `a=ptime:${packetTimeMs}\r\n$&`);
}

/** Returns one `section` of a local description with a decoder for two channels. Chromium would mix them into one. */
export function configureStereoDecoder(section: string): string {
  return /[ ;]stereo=1/.test(section) ? section : appendParameters(section, STEREO_PARAMETER);
}

function appendParameters(section: string, parameters: string): string {
  const payloadType = /^a=rtpmap:(\d+) opus\//m.exec(section)?.[1];
  if (payloadType === undefined) return section;
  return section.replace(new RegExp(`^a=fmtp:${payloadType} [^\\r\\n]+`, "m"), `$&;${parameters}`);
}
