// Joins the members of a lesson, each with the camera of its role.

const CAMERAS = {
  tutor: { width: 1280, height: 720 },
  student: { width: 640, height: 360 },
  classmate: { width: 320, height: 180, frameRate: 15 },
};
export const TILE = [160, 90];
export const PAIR_SIZES = { default: [1280, 720] };
export const CLASS_SIZES = { "tutor screen": [960, 540], "tutor video": [640, 360], default: TILE };

async function openLessonPage(platform) {
  const page = await platform.fixture.openPage(platform.fixture.site.url);
  await Promise.all([page.setViewport({ width: 1700, height: 1100 }), platform.preparePage(page)]);
  return page.evaluateHandle(() => import("/benchmark/lesson-page.js"));
}

/** Joins in a page of its own, behind a link with `conditions`. */
export async function joinMember(platform, identity, conditions, overrides) {
  const [{ relay, options }, module] = [await platform.admitMember(identity, true), await openLessonPage(platform)];
  relay.link.setConditions(conditions);
  const member = { kinds: ["audio", "video"], camera: CAMERAS[identity] ?? CAMERAS.student, ...options, ...overrides };
  await module.evaluate((module, member) => module.joinLesson(member), member);
  return {
    platform,
    relay,
    describePlayers: () => module.evaluate((module) => module.describePlayers()),
    sumStatistics: () => module.evaluate((module) => module.sumStatistics()),
  };
}

/** To fit one machine, the classmates share a page, subscribe to nothing, and have no microphone or emulated link. */
export async function joinClassmates(platform, count, overrides, firstIndex = 0) {
  const module = await openLessonPage(platform);
  for (let index = firstIndex; index < firstIndex + count; index++) {
    const { options } = await platform.admitMember(`classmate-${index}`, false);
    const member = { ...options, kinds: ["video"], camera: CAMERAS.classmate, ...overrides };
    await module.evaluate((module, member) => module.joinLesson(member), member);
  }
  return { sumStatistics: () => module.evaluate((module) => module.sumStatistics()) };
}
