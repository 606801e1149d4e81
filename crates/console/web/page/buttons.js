// Talk controls other than the screen: keys, and a wired or Bluetooth headset's button.
//
// A browser reports a headset's button only as "play" or "pause" of a media element, and never its release.
// So one click starts talking and the next ends it. An unplugged headset reports "pause", which is safe.

import { session, talkControls } from "./session.js";

const TALK_KEYS = ["F8", "Space"];
const MEDIA_CONTROL = "Media";
const MAX_LATCH_DURATION_MS = 30_000;
/** A browser gives no media session to a clip of under 5 s. */
const SILENCE_SAMPLE_COUNT = 6 * 8000;

/** @type {HTMLAudioElement | undefined} It plays exactly while the button holds the burst open. */
let player;
let latchTimer = 0;

/** Returns a WAV file of 8 kHz, 16-bit mono. */
function createSilence() {
  const size = 2 * SILENCE_SAMPLE_COUNT;
  const format = [
    Uint32Array.of(16),
    Uint16Array.of(1, 1),
    Uint32Array.of(8000, 16_000),
    Uint16Array.of(2, 16),
  ];
  const data = ["data", Uint32Array.of(size), new Uint8Array(size)];
  return new Blob(["RIFF", Uint32Array.of(36 + size), "WAVEfmt ", ...format, ...data], { type: "audio/wav" });
}

export const isLatched = () => talkControls.controls.has(MEDIA_CONTROL);

/** @param {boolean} isDown */
export function setLatch(isDown) {
  clearTimeout(latchTimer);
  talkControls.setState(MEDIA_CONTROL, isDown);
  if (!isLatched()) return player?.pause();
  player?.play().catch(() => {});
  latchTimer = setTimeout(() => setLatch(false), MAX_LATCH_DURATION_MS);
}

/** Call it often. A page that has played once receives the headset's button. */
export function updateMediaSession() {
  if (!player && session.client && !session.client.devices.isOutputBlocked()) {
    player = Object.assign(new Audio(URL.createObjectURL(createSilence())), { loop: true });
    player.play().catch(() => {});
  } else if (player && !player.paused && player.currentTime > 0 && !isLatched()) {
    player.pause();
  }
}

export function listenForButtons() {
  talkControls.listenForReleases();
  addEventListener("keydown", (event) => {
    const { code, key, repeat, target } = event;
    if (key === "MediaPlayPause" || key === "HeadsetHook") {
      event.preventDefault();
      return repeat || setLatch(!isLatched());
    }
    const isForOtherControl = target instanceof Element && target.closest("input, button:not(.talk-button)");
    if (!TALK_KEYS.includes(code) || (code === "Space" && isForOtherControl)) return;
    event.preventDefault();
    if (!repeat) talkControls.setState(code, true);
  });
  if (!navigator.mediaSession) return;
  navigator.mediaSession.metadata = new MediaMetadata({ title: "Quayvox" });
  navigator.mediaSession.setActionHandler("play", () => setLatch(true));
  for (const action of /** @type {const} */ (["pause", "stop"]))
    navigator.mediaSession.setActionHandler(action, () => setLatch(false));
}
