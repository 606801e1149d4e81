// Push-to-talk by pointer, key or foot pedal. Whenever the page might miss a release, it releases.

import { showToast } from "../dom.js";
import { publishVoiceUpdate, sendCommand, subscribeToVoice, voice } from "./client.js";
import { isSelectionPending } from "./selection.js";
import { getSettings, updateSettings } from "./settings.js";

const PEDAL_POLL_INTERVAL_MS = 20;
/** A repeating key that stays silent for this long has lost its `keyup`. */
const FIRST_REPEAT_TIMEOUT_MS = 2200;
const REPEAT_TIMEOUT_MS = 700;

/** @type {Set<string>} The controls that are down. */
const heldControls = new Set();
/** @type {string[]} */
let pressedPedals = [];
let repeatTimer = 0;

export const talkControl = { isBinding: false };

/**
 * @param {string} control
 * @param {boolean} isDown
 */
function setControlState(control, isDown) {
  if (isDown && isSelectionPending()) return showToast("Not sent: your talk channel is still changing.");
  const wasPressed = heldControls.size > 0;
  if (isDown && voice.client) heldControls.add(control);
  else heldControls.delete(control);
  if (wasPressed !== heldControls.size > 0) sendCommand(wasPressed ? "release" : "press");
}

const releaseAllControls = () => heldControls.forEach((control) => setControlState(control, false));

/** Makes the next key or pedal the talk control, until `cancelBinding`. */
export function startBinding() {
  releaseAllControls();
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
  if (!repeat) setControlState(code, true);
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
  if (!heldControls.has(code)) return;
  setControlState(code, false);
  showToast("Talking stopped, because the key no longer reports that it is down. Press it again.");
  if (!hasRepeated) updateSettings({ isTalkKeyRepeating: false });
}

/** @param {KeyboardEvent} event */
function handleKeyUp({ code, key }) {
  setControlState(code, false);
  // macOS reports no other key's release while Command is down.
  if (key === "Meta") releaseAllControls();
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
  for (const pedal of previous) if (!pressedPedals.includes(pedal)) setControlState(pedal, false);
  for (const pedal of pressedPedals.filter((name) => !previous.includes(name))) {
    if (talkControl.isBinding) finishBinding(pedal);
    else if (pedal === getSettings().talkControl && document.hasFocus()) setControlState(pedal, true);
  }
}

/** @param {HTMLElement} button */
export function attachTalkButton(button) {
  button.classList.add("talk-button");
  button.oncontextmenu = (event) => event.preventDefault();
  button.onpointerdown = ({ button: buttonIndex, pointerId }) => {
    if (buttonIndex !== 0) return;
    button.setPointerCapture(pointerId);
    setControlState(`Pointer ${pointerId}`, true);
  };
}

export function listenForTalkControls() {
  const options = { capture: true };
  /** @type {(event: PointerEvent) => void} */
  const releasePointer = ({ pointerId }) => setControlState(`Pointer ${pointerId}`, false);
  addEventListener("keydown", handleKeyDown, options);
  addEventListener("keyup", handleKeyUp, options);
  addEventListener("pointerup", releasePointer, options);
  addEventListener("pointercancel", releasePointer, options);
  addEventListener("lostpointercapture", releasePointer, options);
  addEventListener("pointermove", (event) => event.buttons & 1 || releasePointer(event), options);
  addEventListener("contextmenu", (event) => event.defaultPrevented || releaseAllControls());
  for (const type of ["blur", "pagehide", "visibilitychange"]) addEventListener(type, releaseAllControls);
  subscribeToVoice(() => voice.client || heldControls.clear());
  setInterval(pollPedals, PEDAL_POLL_INTERVAL_MS);
}
