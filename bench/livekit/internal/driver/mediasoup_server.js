// Reads one JSON plan from standard input, creates its routers, transports, producers and consumers,
// and writes their parameters as one JSON line to standard output. Exits when standard input closes.
'use strict';

const readline = require('node:readline');
const mediasoup = require(process.argv[1]);

// 5 is the id that mediasoup assigns to consumers.
const transportCCExtension = { uri: 'http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01', id: 5 };
const codecsByKind = {
  audio: { mimeType: 'audio/opus', clockRate: 48000, channels: 2, rtcpFeedback: [{ type: 'transport-cc' }] },
  video: { mimeType: 'video/VP8', clockRate: 90000, rtcpFeedback: [{ type: 'nack' }, { type: 'nack', parameter: 'pli' }, { type: 'transport-cc' }] },
};
const socketBufferBytes = 8 << 20;
// This exceeds every subscriber's rate, which avoids a ramp-up.
const initialAvailableOutgoingBitrate = 20e6;

// Omits RTX and every header extension except the transport-wide sequence number.
function buildClientCapabilities(router) {
  const { codecs, headerExtensions } = router.rtpCapabilities;
  return {
    codecs: codecs.filter((codec) => !codec.mimeType.endsWith('/rtx')).map((codec) => ({ ...codec, rtcpFeedback: codecsByKind[codec.kind].rtcpFeedback })),
    headerExtensions: headerExtensions.filter(({ uri }) => uri === transportCCExtension.uri),
  };
}

async function startWorker(port) {
  const worker = await mediasoup.createWorker({ logLevel: 'error' });
  worker.on('died', exitWithError);
  const listenInfo = { protocol: 'udp', ip: '127.0.0.1', port, recvBufferSize: socketBufferBytes, sendBufferSize: socketBufferBytes };
  return { worker, webRtcServer: await worker.createWebRtcServer({ listenInfos: [listenInfo] }) };
}

function createProducer(transport, { kind, ssrc, payloadType, isMuted }) {
  return transport.produce({
    kind,
    paused: isMuted,
    rtpParameters: {
      codecs: [{ ...codecsByKind[kind], payloadType }],
      headerExtensions: [transportCCExtension],
      encodings: [{ ssrc }],
      rtcp: { cname: `track-${ssrc}`, reducedSize: true },
    },
  });
}

async function createRoom(room, fingerprint, { worker, webRtcServer }) {
  const router = await worker.createRouter({ mediaCodecs: Object.entries(codecsByKind).map(([kind, codec]) => ({ kind, ...codec })) });
  const transports = [];
  const publications = [];
  for (const client of room.clients) {
    const transport = await router.createWebRtcTransport({ webRtcServer, initialAvailableOutgoingBitrate });
    await transport.connect({ dtlsParameters: { role: 'client', fingerprints: [{ algorithm: 'sha-256', value: fingerprint }] } });
    transports.push(transport);
    for (const track of client.tracks) {
      publications.push({ transport, track, producer: await createProducer(transport, track) });
    }
  }

  const rtpCapabilities = buildClientCapabilities(router);
  const endpoints = [];
  for (const transport of transports) {
    const trackNames = {};
    for (const { track, producer } of publications.filter((publication) => publication.transport !== transport)) {
      const consumer = await transport.consume({ producerId: producer.id, rtpCapabilities });
      trackNames[consumer.rtpParameters.encodings[0].ssrc] = track.name;
    }
    endpoints.push({ port: transport.iceCandidates[0].port, ...transport.iceParameters, trackNames });
  }
  return endpoints;
}

async function applyPlan(plan) {
  const workers = await Promise.all(plan.workerPorts.map(startWorker));
  const rooms = await Promise.all(plan.rooms.map((room) => createRoom(room, plan.fingerprint, workers[room.workerIndex])));
  console.log(JSON.stringify({ version: mediasoup.version, workerPIDs: workers.map(({ worker }) => worker.pid), rooms }));
}

function exitWithError(error) {
  console.error(error);
  process.exit(1);
}

readline
  .createInterface({ input: process.stdin })
  .once('line', (line) => applyPlan(JSON.parse(line)).catch(exitWithError))
  .once('close', () => process.exit(0));
