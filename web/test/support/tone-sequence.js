// A signal in which each 20 ms has its own tone, and the analysis of what a listener has played of it.

export const SAMPLE_RATE = 48_000;
const TONE_MS = 20;
const TONE_COUNT = 40;
const PERIOD_MS = TONE_MS * TONE_COUNT;
export const TONE_AMPLITUDE = 0.25;
/** Tones are 150 Hz apart, which a Hann window of this length separates. */
const WINDOW_LENGTH = 640;
const STEP_MS = 2;
/** A tone that is weaker, such as the fading end of a concealment or the edge of a neighbor, counts as absent. */
const MIN_AMPLITUDE = 0.45 * TONE_AMPLITUDE;
/** A tone can play this much earlier than the first tones suggest, and the rest of a period later. */
const MAX_LEAD_MS = 120;

/** Consecutive tones are far apart. */
export const FREQUENCIES = Array.from({ length: TONE_COUNT }, (_, index) => 450 + 150 * ((17 * index) % TONE_COUNT));

/** Returns one period of the signal. */
export function buildSignal() {
  const toneLength = (SAMPLE_RATE * TONE_MS) / 1000;
  return Float32Array.from({ length: toneLength * TONE_COUNT }, (_, index) => {
    const frequency = FREQUENCIES[Math.floor(index / toneLength)];
    return TONE_AMPLITUDE * Math.sin((2 * Math.PI * frequency * index) / SAMPLE_RATE);
  });
}

/** Returns the times in ms at which `frequency` starts to play in `samples`. */
function listOnsets(samples, frequency) {
  const [cosines, sines] = [Math.cos, Math.sin].map((wave) =>
    Float32Array.from({ length: WINDOW_LENGTH }, (_, index) => {
      const weight = (2 * (1 - Math.cos((2 * Math.PI * index) / WINDOW_LENGTH))) / WINDOW_LENGTH;
      return weight * wave((2 * Math.PI * frequency * index) / SAMPLE_RATE);
    }),
  );
  const onsets = [];
  let playedAt = -Infinity;
  for (let time = 0, start = 0; start + WINDOW_LENGTH <= samples.length; time += STEP_MS, start = (time * SAMPLE_RATE) / 1000) {
    let [real, imaginary] = [0, 0];
    for (let index = 0; index < WINDOW_LENGTH; index++) {
      real += samples[start + index] * cosines[index];
      imaginary += samples[start + index] * sines[index];
    }
    if (Math.hypot(real, imaginary) < MIN_AMPLITUDE) continue;
    if (time - playedAt > TONE_MS / 2) onsets.push(time);
    playedAt = time;
  }
  return onsets;
}

/**
 * Takes mono samples whose first period plays undisturbed. Returns, in ms, the longest time between two tones that
 * advance the signal, the duration of the tones that never played and of those that played again, and the rise of the delay.
 */
export function analyzePlayback(samples) {
  const onsetsByTone = FREQUENCIES.map((frequency) => listOnsets(samples, frequency));
  const phases = onsetsByTone.map(([time], tone) => time - TONE_MS * tone - onsetsByTone[0][0]);
  const deviations = phases.map((phase) => phase - PERIOD_MS * Math.round(phase / PERIOD_MS)).sort((a, b) => a - b);
  const startTime = onsetsByTone[0][0] + deviations[TONE_COUNT / 2];
  const onsets = onsetsByTone.flatMap((times, tone) =>
    times.map((time) => {
      const period = Math.floor((time - startTime - TONE_MS * tone + MAX_LEAD_MS) / PERIOD_MS);
      return { time, number: tone + TONE_COUNT * period };
    }),
  );
  const played = onsets.filter(({ number }) => number >= 0).sort((a, b) => a.time - b.time);
  let [newest] = played;
  let gapMs = 0;
  for (const onset of played) {
    if (onset.number > newest.number) [gapMs, newest] = [Math.max(gapMs, onset.time - newest.time), onset];
  }
  const numbers = played.map(({ number }) => number);
  return {
    gapMs,
    lostMs: TONE_MS * (newest.number - played[0].number + 1 - new Set(numbers).size),
    repeatedMs: TONE_MS * new Set(numbers.filter((number, index) => numbers.indexOf(number) < index)).size,
    addedDelayMs: newest.time - startTime - TONE_MS * newest.number,
  };
}
