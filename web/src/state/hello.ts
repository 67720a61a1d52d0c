/** Sends the hello of an attempt, and handles the reply. */

import {
  CAPABILITY_AUDIO_COPIES,
  CAPABILITY_LINKS,
  CAPABILITY_MESSAGES,
  CAPABILITY_MOVING_TRANSPORT,
  CAPABILITY_NOMINATION,
  CAPABILITY_PACKET_TIME,
  CAPABILITY_QUALITY,
  CAPABILITY_SPEAKERS,
  type ErrorInfo,
  type Hello,
  isFinalError,
  PING_INTERVAL_MS,
  type ServerMessage,
  type Welcome,
} from "../protocol.js";
import { handleActivation } from "./activation.js";
import { closeAttempt, closeAttempts, findAttempt } from "./attempt.js";
import { restartPreferences } from "./layers.js";
import { getRoomName, handleFinalError, isJoinCanceled } from "./leave.js";
import { closeConnection, closeLink } from "./link.js";
import type { Attempt, Client, OpenLink } from "./model.js";
import { closeIfContinued } from "./move.js";
import { acceptOwner } from "./primary.js";
import { handleRefusal, isWrongClusterRefusal } from "./refusal.js";
import { failAttempt, followRedirect, isAwaitingPromotion, postponeSearch } from "./search.js";
import { maySendSweepHello } from "./sweep.js";
import { continueTransport, openTransport } from "./transport.js";

/** Unlike the Go SDK's, the hello has no offer, so that only an attempt that is welcomed costs an RTCPeerConnection. */
export function handleOpened(client: Client, generation: number): void {
  const opened = findAttempt(client, generation);
  if (!opened) return;
  if (opened.isSweep && client.search && !maySendSweepHello(client, client.search)) return closeAttempt(client, opened);
  // One URL has at most one hello. If two URLs lead to one node, `pending_generations` makes it refuse the second.
  closeAttempts(client, (other) => other !== opened && other.url === opened.url);
  const hello = buildHello(client, opened);
  opened.receivedAt = client.uptime;
  opened.hasSentHello = true;
  if (hello.join) opened.isJoin = client.hasSentJoin = true;
  opened.lastSentId = hello.resume?.requests?.at(-1)?.id ?? 0;
  client.effects.push({ socket: { type: "send", generation, message: { hello } } });
}

function buildHello(client: Client, opened: Attempt): Hello {
  const { config, epoch, welcome } = client;
  const { generation, isPassive, url } = opened;
  const search = isPassive ? undefined : client.search;
  const hello = {
    secret: config.secret,
    generation,
    pending_generations: client.attempts.map((other) => other.generation).filter((other) => other < generation),
    epoch,
    passive: isPassive,
    capabilities: [
      CAPABILITY_LINKS,
      CAPABILITY_MESSAGES,
      ...(config.reportsSpeakers ? [CAPABILITY_SPEAKERS] : []),
      ...(config.reportsPacketTime ? [CAPABILITY_PACKET_TIME] : []),
      ...(config.reportsQuality ? [CAPABILITY_QUALITY] : []),
      ...(config.hedgesAudio ? [CAPABILITY_AUDIO_COPIES] : []),
      ...(config.movesTransport ? [CAPABILITY_MOVING_TRANSPORT, CAPABILITY_NOMINATION] : []),
    ],
    codecs: config.codecs,
    suspects: search?.suspects,
    standby_url: search ? welcome?.link?.url : undefined,
    redirected: search?.targets.get(url)?.incarnation !== undefined,
  };
  if (!welcome && !isJoinCanceled(client)) return { ...hello, join: config.join };
  return { ...hello, store_id: welcome?.store_id, resume: buildResume(client, opened) };
}

function buildResume(client: Client, { isPassive, url }: Attempt): Hello["resume"] {
  // A URL without a link may be a load balancer's, which leads to the owner after a redirect at most.
  // A standby may have an earlier state of a transport that has moved.
  const kept = client.links.get(url) ?? (isPassive && client.ownerLink?.movesTransports ? undefined : client.ownerLink);
  const requests = isPassive ? [] : client.requests.listForHello();
  return { room: getRoomName(client), sequence: client.roster.sequence, transport_id: kept?.transport.id, requests };
}

export function handleAttemptMessage(client: Client, attempt: Attempt, message: ServerMessage): void {
  const { epoch = 0, error, redirect, welcome } = message;
  attempt.receivedAt = client.uptime;
  attempt.hasReplied = true;
  if (welcome && canAcceptWelcome(client, attempt, epoch, welcome)) {
    acceptWelcome(client, attempt, epoch, welcome);
  } else if (welcome ?? attempt.isPassive) {
    if (welcome) closeIfContinued(client, epoch, welcome);
    failAttempt(client, attempt);
  } else if (error) {
    handleAttemptError(client, attempt, error);
  } else if (redirect) {
    closeAttempt(client, attempt);
    followRedirect(client, redirect);
  } else if (message.heartbeat && !client.search && !isAwaitingPromotion(client)) {
    // The hello outlived its search in case it had reached the owner, but another node holds it.
    closeAttempt(client, attempt);
  }
}

function handleAttemptError(client: Client, refused: Attempt, error: ErrorInfo): void {
  if (isWrongClusterRefusal({ error })) handleRefusal(client, refused, error);
  else if (isFinalError(error)) handleFinalError(client, error);
  else if (error.code === "no_capacity") postponeSearch(client);
  else failAttempt(client, refused, error);
}

function canAcceptWelcome(client: Client, welcomed: Attempt, epoch: number, welcome: Welcome): boolean {
  const existing = client.links.get(welcome.node.url);
  // The client may have discarded the transport that its hello asked to keep.
  const hasTransport = [welcomed.generation, existing?.transport.id].includes(welcome.transport_id);
  // The node has displaced this connection if it has welcomed a later one.
  const isDisplaced = (existing?.connection?.generation ?? 0) > welcomed.generation;
  const isFromStandby = epoch === 0 && client.welcome !== undefined;
  // No replay follows the welcome of a join, so only a resume can continue a roster that is behind it.
  if (welcomed.isJoin && client.welcome && welcome.sequence > client.roster.sequence) return false;
  return welcomed.hasSentHello && hasTransport && !isDisplaced && (isFromStandby || epoch >= Math.max(client.epoch, 1));
}

function acceptWelcome(client: Client, welcomed: Attempt, epoch: number, welcome: Welcome): void {
  const iceServers = welcome.ice_servers ?? client.welcome?.ice_servers ?? [];
  client.attempts = client.attempts.filter((other) => other !== welcomed);
  const link = attachLink(client, welcomed, welcome, iceServers);
  if (epoch === 0) handleActivation(client, link, welcome.activation);
  else acceptOwner(client, link, epoch, welcome, welcomed.lastSentId);
  if (welcome.transport_id !== welcomed.generation) continueTransport(client, link, iceServers);
}

/** Gives the connection of `welcomed` to the link to the node that sent `welcome`. */
function attachLink(client: Client, { generation }: Attempt, welcome: Welcome, iceServers: RTCIceServer[]): OpenLink {
  const { links, uptime } = client;
  const { node, transport_id: transportId } = welcome;
  const existing = links.get(node.url);
  if (existing?.transport.id === transportId) closeConnection(client, existing);
  else if (existing) closeLink(client, existing);
  const movesTransports = client.config.movesTransport && welcome.capabilities?.includes(CAPABILITY_MOVING_TRANSPORT);
  const link = links.get(node.url) ?? {
    node,
    transport: openTransport(client, transportId, iceServers),
    activation: { epoch: 0 },
  };
  const connection = { generation, receivedAt: uptime, nextPingAt: uptime + PING_INTERVAL_MS, reported: "{}" };
  const takesAudioCopies = welcome.capabilities?.includes(CAPABILITY_AUDIO_COPIES);
  const attached = Object.assign(link, { takesAudioCopies, movesTransports, connection, paused: undefined, usedAt: uptime });
  links.set(node.url, attached);
  restartPreferences(client, attached);
  return attached;
}
