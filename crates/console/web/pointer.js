// Tracks what the pointer aims at. Lists keep their layout around it, and a click is discarded if its
// target took the position of another control. See `journal/console-pointer.md`.

import { showToast } from "./dom.js";

/** How long the layout is held after the pointer last moved or pressed. */
const HOLD_DURATION_MS = 2000;
/** The time from aiming to clicking. */
const MOUSE_REACTION_MS = 1000;
export const TOUCH_REACTION_MS = 700;
const SAMPLE_INTERVAL_MS = 100;
const CONTROL_SELECTOR = "button, a";
/** Each scrolls by itself, so a change in one moves nothing in another. */
const PANE_SELECTOR = "main, aside > section";

let position = { x: -1, y: -1 };
/** @type {{element: Element, time: number} | null} */
let anchor = null;
/** @type {{control: Element, row: Element | null, label: string | null, bounds: DOMRect, time: number}[]} */
let samples = [];
let lastInputTime = 0;
/** @type {WeakMap<Element, number>} */
const moveTimes = new WeakMap();

/**
 * Returns the row or control whose position a change of `list` must keep.
 * @param {Element} list
 */
export function findAnchor(list) {
  if (!anchor || performance.now() - anchor.time > HOLD_DURATION_MS) return null;
  return anchor.element.closest(PANE_SELECTOR)?.contains(list) ? anchor.element : null;
}

/** Call it before a layout change that the user has requested. */
export function releaseLayout() {
  [anchor, samples, lastInputTime] = [null, [], performance.now()];
}

/** @param {Element} row */
export function recordMove(row) {
  if (performance.now() - lastInputTime > SAMPLE_INTERVAL_MS) moveTimes.set(row, performance.now());
}

function sampleControl() {
  const time = performance.now();
  samples = samples.filter((sample) => time - sample.time < MOUSE_REACTION_MS);
  const control = document.elementFromPoint(position.x, position.y)?.closest(CONTROL_SELECTOR);
  if (!control) return;
  const [row, label] = [control.closest("[data-live-row]"), control.textContent];
  samples.push({ control, row, label, bounds: control.getBoundingClientRect(), time });
}

/** @param {PointerEvent} event */
function trackPointer({ target, clientX, clientY, pointerType }) {
  position = pointerType === "touch" ? { x: -1, y: -1 } : { x: clientX, y: clientY };
  const element = target instanceof Element && target.closest(`[data-live-row], .panel button`);
  anchor = element
    ? { element: element.closest("[data-live-row]") ?? element, time: performance.now() }
    : null;
}

/**
 * @param {PointerEvent} event
 * @param {Element} control
 */
function hasTargetChanged({ pointerType, clientX, clientY }, control) {
  const row = control.closest("[data-live-row]");
  // A finger has no position before it lands.
  if (pointerType === "touch")
    return [row, row?.parentElement?.closest("[data-live-row]")].some(
      (element) => element && performance.now() - (moveTimes.get(element) ?? -Infinity) < TOUCH_REACTION_MS,
    );
  return samples.some(({ bounds: { left, right, top, bottom }, ...sample }) => {
    const isSame = sample.control === control || (sample.row === row && sample.label === control.textContent);
    // Click coordinates are truncated to whole pixels.
    return !isSame && left < clientX && clientX + 1 < right && top < clientY && clientY + 1 < bottom;
  });
}

/** @param {PointerEvent} event */
function filterClick(event) {
  const control = event.target instanceof Element && event.target.closest(CONTROL_SELECTOR);
  if (!control) return;
  // A toggle only selects. `detail` is the click count, and 0 for the keyboard.
  const isAction = control.ariaPressed === null;
  const isObsolete = isAction && (event.detail > 1 || control.closest(".departed"));
  const isDisplaced = !isObsolete && event.detail > 0 && hasTargetChanged(event, control);
  samples = [];
  if (isDisplaced) showToast("The page changed as you clicked, so nothing was done. Check, and click again.");
  if (!isObsolete && !isDisplaced) return;
  event.preventDefault();
  event.stopPropagation();
}

const options = { capture: true };
addEventListener("pointermove", trackPointer, options);
addEventListener("pointerdown", trackPointer, options);
addEventListener("click", filterClick, options);
for (const type of ["input", "submit", "hashchange", "resize"])
  addEventListener(type, releaseLayout, options);
for (const type of ["wheel", "keydown", "close"]) addEventListener(type, () => (samples = []), options);
// Only the user scrolls these; a new emergency scrolls the attention pane.
addEventListener(
  "scroll",
  ({ target }) => target instanceof Element && !target.matches(".attention") && (samples = []),
  options,
);
setInterval(sampleControl, SAMPLE_INTERVAL_MS);
