import assert from "node:assert/strict";
import { test } from "node:test";

import { isLayerNeeded, planLayers } from "../../dist/src/encodings.js";
import { LocalTrack } from "../../dist/src/index.js";
import { buildPreferences } from "../../dist/src/preferences.js";

/** Returns each layer as its height and its kbit/s. */
function describeLayers(track, width, height, encodingCount = 3) {
  const layers = planLayers(track, { width, height }, encodingCount);
  return layers.map((layer) => `${height / layer.scaleResolutionDownBy}:${Math.round(layer.maxBitrate / 1000)}`).join(" ");
}

test("a camera has as many layers as its size allows, and the last has the full size", () => {
  const camera = { kind: "video" };
  assert.equal(describeLayers(camera, 1280, 720), "180:150 360:463 720:1427");
  assert.equal(describeLayers(camera, 720, 1280), "320:150 640:463 1280:1427");
  assert.equal(describeLayers(camera, 640, 360), "180:150 360:463");
  assert.equal(describeLayers(camera, 160, 120), "120:100");
  assert.equal(describeLayers(camera, 1280, 720, 1), "720:1427", "the node has answered without simulcast");
});

test("each layer of a screen has its own frame rate", () => {
  assert.deepEqual(
    planLayers({ kind: "screen" }, {}, 2).map(({ maxFramerate }) => maxFramerate),
    [5, 30],
  );
});

test("a layer is encoded if it is within the demand and not omitted, or the largest that the source allows", () => {
  const listNeeded = (plannedCount, demand) => [0, 1, 2].filter((index) => isLayerNeeded(index, plannedCount, demand));
  assert.deepEqual(listNeeded(3, undefined), [0, 1, 2]);
  assert.deepEqual(listNeeded(3, { layerCount: 2, omitted: 0 }), [0, 1]);
  assert.deepEqual(listNeeded(3, { layerCount: 3, omitted: 0b10 }), [0, 2]);
  assert.deepEqual(listNeeded(2, { layerCount: 3, omitted: 0b10 }), [0, 1]);
});

test("maxKbps limits the sum of the layers", () => {
  assert.equal(describeLayers({ kind: "video", maxKbps: 3000 }, 1280, 720), "180:150 360:463 720:2387");
  assert.equal(describeLayers({ kind: "video", maxKbps: 800 }, 1280, 720), "180:150 360:650");
  assert.equal(describeLayers({ kind: "video", maxKbps: 80 }, 1280, 720), "180:80");
  assert.equal(describeLayers({ kind: "screen", maxKbps: 800 }, 1920, 1080, 2), "1080:800");
  assert.deepEqual(planLayers({ kind: "audio", maxKbps: 24 }, {}, 1), [{ maxBitrate: 24_000 }]);
});

test("an invalid maxKbps is rejected and changes nothing", () => {
  const track = new LocalTrack({ kind: "video", enabled: true }, { kind: "screen", maxKbps: 500 });
  for (const maxKbps of [0, -1, NaN, Infinity, "300", null])
    assert.throws(() => (track.maxKbps = maxKbps), /maxKbps is .*, expected/);
  assert.equal(track.maxKbps, 500);
});

test("preferences name the videos whose elements or priority limit them", () => {
  const videos = [
    ["tile", "video", 0, 200],
    ["pinned", "video", 3, 700],
    ["hidden", "video", 3, 0],
    ["recorded", "video", 0, Infinity],
    ["screen", "screen", 0, 600],
    ["thumbnail", "screen", 0, 90],
  ].map(([id, kind, priority, height]) => ({ id, kind, priority, measureHeight: () => height }));
  assert.deepEqual(buildPreferences(videos).tracks, {
    tile: { max_height: 180 },
    pinned: { priority: 3, max_height: 600 },
    hidden: { hidden: true },
    thumbnail: { max_height: 90 },
  });
});

test("the preferences of a large room list only the videos that differ from most, and the preferred microphones", () => {
  const buildTrack = (id, kind, height, priority = 0) => ({ id, kind, priority, measureHeight: () => height });
  const hiddenVideos = Array.from({ length: 200 }, (_, index) => buildTrack(`hidden${index}`, "video", 0));
  const others = [buildTrack("full", "video", Infinity), buildTrack("tutor", "audio", 0, 1), buildTrack("student", "audio", 0)];
  assert.deepEqual(buildPreferences([...others, ...hiddenVideos]), {
    default: { hidden: true },
    tracks: { full: {}, tutor: { priority: 1 } },
  });
});
