// Push-to-talk by pointer, key or foot pedal.

import { showToast } from "../dom.js";
import { publishVoiceUpdate, sendCommand, subscribeToVoice, voice } from "./client.js";
import { HeldControls } from "./held_controls.js";
import { isSelectionPending } from "./selection.js";
import { getSettings, updateSettings } from "./settings.js";

const PEDAL_POLL_INTERVAL_MS = 20;
/** A repeating key that stays silent for this long has lost its `keyup`. */
const FIRST_REPEAT_TIMEOUT_MS = 2200;
const REPEAT_TIMEOUT_MS = 700;

const held = new HeldControls(sendCommand, () => {
  if (!isSelectionPending()) return !!voice.client;
  showToast("Not sent: your talk channel is still changing.");
  return false;
});
/** @type {string[]} */
let pressedPedals = [];
let repeatTimer = 0;

export const talkControl = { isBinding: false };

/** Makes the next key or pedal the talk control, until `cancelBinding`. */
export function startBinding() {
  held.releaseAll();
  talkControl.isBinding = true;
  publishVoiceUpdate();
}

export const getTalkControlName = () => getSettings().talkControl.replace(/^(Key|Digit)/, "");

export const cancelBinding = () => talkControl.isBinding && finishBinding("");

/** @param {string} control */
function finishBinding(control) {
  if (!["Escape", "Tab", ""].includes(control)) {
    updateSettings({ talkControl: control, isTalkKeyRepeating: false });
    showToast(`Hold ${getTalkControlName()} to talk.`);
  }
  talkControl.isBinding = false;
  publishVoiceUpdate();
}

/** @param {KeyboardEvent} event */
function handleKeyDown(event) {
  if (!voice.isOn) return;
  // Only the newest key repeats.
  clearTimeout(repeatTimer);
  const { code, key, repeat, target } = event;
  const { talkControl: talkCode, isTalkKeyRepeating } = getSettings();
  const element = target instanceof Element ? target : undefined;
  const isTyping =
    (key?.length === 1 || key === "Enter") && element?.closest("input:not([type=range], [type=checkbox])");
  const isOnButton = [" ", "Enter"].includes(key) && element?.closest(".talk-button");
  if (!talkControl.isBinding && !isOnButton && (code !== talkCode || isTyping)) return;
  event.preventDefault();
  event.stopPropagation();
  if (talkControl.isBinding) return repeat || finishBinding(code);
  // A repeat never presses, so a key that was down during a blur must be pressed again.
  if (!repeat) held.setState(code, true);
  if (repeat && code === talkCode && !isTalkKeyRepeating) updateSettings({ isTalkKeyRepeating: true });
  if (repeat || (code === talkCode && isTalkKeyRepeating))
    repeatTimer = setTimeout(
      () => releaseSilentKey(code, repeat),
      repeat ? REPEAT_TIMEOUT_MS : FIRST_REPEAT_TIMEOUT_MS,
    );
}

/**
 * @param {string} code
 * @param {boolean} hasRepeated
 */
function releaseSilentKey(code, hasRepeated) {
  if (!held.controls.has(code)) return;
  held.setState(code, false);
  showToast("Talking stopped, because the key no longer reports that it is down. Press it again.");
  if (!hasRepeated) updateSettings({ isTalkKeyRepeating: false });
}

/** Most pedals are keyboards, and the others are game controllers. */
function pollPedals() {
  if (!voice.isOn) return;
  const previous = pressedPedals;
  pressedPedals = navigator
    .getGamepads()
    .flatMap(
      (gamepad) =>
        gamepad?.buttons.flatMap(({ pressed }, index) => (pressed ? `Pedal ${index + 1}` : [])) ?? [],
    );
  for (const pedal of previous) if (!pressedPedals.includes(pedal)) held.setState(pedal, false);
  for (const pedal of pressedPedals.filter((name) => !previous.includes(name))) {
    if (talkControl.isBinding) finishBinding(pedal);
    else if (pedal === getSettings().talkControl && document.hasFocus()) held.setState(pedal, true);
  }
}

/** @type {(button: HTMLElement) => void} */
export const attachTalkButton = (button) => held.attachButton(button);

export function listenForTalkControls() {
  addEventListener("keydown", handleKeyDown, { capture: true });
  held.listenForReleases();
  subscribeToVoice(() => voice.client || held.controls.clear());
  setInterval(pollPedals, PEDAL_POLL_INTERVAL_MS);
}
