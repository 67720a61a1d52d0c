// Turns the frames that an element has presented into figures.

/** A longer gap between two frames counts as time without a picture. */
const MAX_FRAME_GAP_MS = 1000;
const MIN_FRAME_INTERVAL_MS = 1000 / 30;

export function getMedian(values) {
  return values.toSorted((first, second) => first - second)[values.length >> 1];
}

export function summarizeFrames(allFrames, startTime, endTime) {
  const frames = allFrames.filter(({ time }) => time > startTime && time <= endTime);
  const previousTime = allFrames.findLast(({ time }) => time <= startTime)?.time ?? startTime;
  const times = [previousTime, ...frames.map(({ time }) => time), endTime];
  const gapsMs = times.slice(1).map((time, index) => time - times[index]);
  const absentMs = gapsMs.reduce(
    (sum, gapMs, index) => sum + (gapMs > MAX_FRAME_GAP_MS ? times[index + 1] - Math.max(times[index], startTime) : 0),
    0,
  );
  const frameCount = frames.length > 0 ? frames.at(-1).presentedFrames - frames[0].presentedFrames + 1 : 0;
  return {
    noPicturePercent: Number(((100 * absentMs) / (endTime - startTime)).toFixed(1)),
    framesPerSecond: Number(((1000 * frameCount) / (endTime - startTime)).toFixed(1)),
    medianHeight: getMedian(frames.map(({ height }) => height)) ?? 0,
    longestGapMs: Math.round(Math.max(...gapsMs)),
  };
}

/** Returns the time from `startTime` until the video plays on with at least `height` and no gap, or Infinity. */
export function measureRestore(frames, startTime, endTime, height) {
  const times = [...frames.map(({ time }) => time), endTime];
  const lastDegradedIndex = frames.findLastIndex(
    (frame, index) => frame.height < height || times[index + 1] - frame.time > MAX_FRAME_GAP_MS,
  );
  return Math.max(0, Math.round((frames[lastDegradedIndex + 1]?.time ?? Infinity) - startTime));
}

/** Compares two results of `describePlayers` that have the same link. */
export function computeAudioLossPercent(startPlayers, endPlayers) {
  const sumField = (field) =>
    Object.keys(endPlayers)
      .filter((name) => name.endsWith(" audio"))
      .reduce((sum, name) => sum + (endPlayers[name].stats?.[field] ?? 0) - (startPlayers[name]?.stats?.[field] ?? 0), 0);
  return Number(((100 * sumField("packetsLost")) / (sumField("packetsLost") + sumField("packetsReceived"))).toFixed(2));
}

/** Returns the longest time between two frames. Each frame whose callback a busy page has missed shortens it by one interval. */
export function measureLongestGap(allFrames, startTime, endTime) {
  const firstIndex = allFrames.findLastIndex(({ time }) => time <= startTime);
  const frames = allFrames.slice(Math.max(firstIndex, 0)).filter(({ time }) => time <= endTime);
  const gapsMs = frames.slice(1).map(({ time, presentedFrames }, index) => {
    const missedCount = Math.max(presentedFrames - frames[index].presentedFrames - 1, 0);
    return time - frames[index].time - missedCount * MIN_FRAME_INTERVAL_MS;
  });
  return Math.round(Math.max(...gapsMs, endTime - (frames.at(-1)?.time ?? startTime)));
}
