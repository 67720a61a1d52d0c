/**
 * Carries the delay with which a browser synchronizes a track to the track's receivers on other transports. A new
 * receiver starts without it, and the browser needs 12 s to restore 400 ms.
 */

/** A smaller delay is not carried, because the track pauses for that long at a move. */
const MIN_CARRIED_DELAY_MS = 80;
/** `jitterBufferTarget` throws above it. */
const MAX_TARGET_MS = 4000;
/** The approximate delay with which the other track's new jitter buffer starts. */
const INITIAL_BUFFER_DELAY_MS = 40;
/** The browser builds up its own delay only while it measures a skew, so the carried one falls by 1 ms a second. */
const DECAY_RATE = 0.001;
/** How long a receiver plays with a carried delay, after which the browser's own has replaced it. */
const CARRY_DURATION_MS = 120_000;

export interface JitterBufferStats {
  timestamp: number;
  /** The capture time of what plays now, by the publisher's clock. It needs sender reports, so a new receiver has none. */
  estimatedPlayoutTimestamp?: number;
  jitterBufferEmittedCount?: number;
  jitterBufferMinimumDelay?: number;
  jitterBufferTargetDelay?: number;
}

export interface ReceiverSample {
  trackId: string;
  receiver: RTCRtpReceiver;
  /** Names the synchronization group within one transport. */
  groupId?: string;
  /** Is set only on the transport to which publishers send. */
  stats?: JitterBufferStats;
}

interface TrackDelay {
  /** The receiver that played last, and its latest statistics. */
  receiver: RTCRtpReceiver;
  stats: JitterBufferStats;
  /** When `receiver` began to play, and its target at that time. */
  startTime: number;
  initialTargetMs: number;
  /** The target of the track's other receivers, or 0. */
  nextTargetMs: number;
}

/** The mean delay of a jitter buffer in one interval, and the part of it that jitter alone requires. */
interface Measurement {
  delay: TrackDelay;
  groupId?: string;
  targetMs: number;
  minimumMs: number;
}

export class PlayoutDelayCarrier {
  readonly #delays = new Map<string, TrackDelay>();

  /** Takes every receiver of every transport. */
  updateReceivers(samples: readonly ReceiverSample[]): void {
    const measurements = samples.flatMap((sample) => this.#recordSample(sample) ?? []);
    for (const measurement of measurements) {
      const { delay } = measurement;
      const paired = findPairedMeasurement(measurement, measurements);
      if (paired && isDelayExcessive(delay, paired.delay)) delay.initialTargetMs = 0;
      delay.nextTargetMs = computeNextTargetMs(measurement, paired);
    }
    for (const { trackId, receiver } of samples) {
      const delay = this.#delays.get(trackId);
      const targetMs = delay?.receiver === receiver ? computeRemainingTargetMs(delay) : (delay?.nextTargetMs ?? 0);
      if ((receiver.jitterBufferTarget ?? 0) !== targetMs) receiver.jitterBufferTarget = targetMs || null;
    }
    // Without a measurement there may be no transport, and the next one needs the delays.
    if (measurements.length === 0) return;
    const trackIds = new Set(samples.map(({ trackId }) => trackId));
    for (const trackId of this.#delays.keys()) {
      if (!trackIds.has(trackId)) this.#delays.delete(trackId);
    }
  }

  #recordSample({ trackId, receiver, groupId, stats }: ReceiverSample): Measurement | undefined {
    if (!stats) return undefined;
    const delay = this.#delays.get(trackId);
    if (delay?.receiver !== receiver) {
      const nextTargetMs = delay?.nextTargetMs ?? 0;
      this.#delays.set(trackId, { receiver, stats, startTime: stats.timestamp, initialTargetMs: nextTargetMs, nextTargetMs });
      return undefined;
    }
    const previous = delay.stats;
    delay.stats = stats;
    const getIncrease = (name: keyof JitterBufferStats): number => (stats[name] ?? 0) - (previous[name] ?? 0);
    const emittedCount = getIncrease("jitterBufferEmittedCount");
    if (emittedCount <= 0) return undefined;
    const targetMs = (1000 * getIncrease("jitterBufferTargetDelay")) / emittedCount;
    return { delay, groupId, targetMs, minimumMs: (1000 * getIncrease("jitterBufferMinimumDelay")) / emittedCount };
  }
}

function findPairedMeasurement({ delay, groupId }: Measurement, measurements: Measurement[]): Measurement | undefined {
  return measurements.find((other) => other.groupId === groupId && other.delay.receiver.track.kind !== delay.receiver.track.kind);
}

/** Reports whether the track would be nearer to `paired` without its carried delay, as when the skew ended with the move. */
function isDelayExcessive(delay: TrackDelay, paired: TrackDelay): boolean {
  const lagMs = (paired.stats.estimatedPlayoutTimestamp ?? NaN) - (delay.stats.estimatedPlayoutTimestamp ?? NaN);
  return lagMs > computeRemainingTargetMs(delay) / 2;
}

/** Omits the delay that only matches the other track's jitter buffer, because that starts anew too. */
function computeNextTargetMs({ targetMs, minimumMs }: Measurement, paired?: Measurement): number {
  if (targetMs - minimumMs < MIN_CARRIED_DELAY_MS) return 0;
  const differenceMs = paired ? Math.round(targetMs - paired.targetMs) : 0;
  return differenceMs < MIN_CARRIED_DELAY_MS ? 0 : Math.min(differenceMs + INITIAL_BUFFER_DELAY_MS, MAX_TARGET_MS);
}

function computeRemainingTargetMs({ initialTargetMs, startTime, stats }: TrackDelay): number {
  const elapsedMs = stats.timestamp - startTime;
  return elapsedMs >= 0 && elapsedMs < CARRY_DURATION_MS ? Math.max(Math.round(initialTargetMs - DECAY_RATE * elapsedMs), 0) : 0;
}
