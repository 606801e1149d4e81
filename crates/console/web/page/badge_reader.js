// A badge reader that types. On a pooled device it works with no focus, and while someone is signed in.

import { sendCommand, session } from "./session.js";
import { closeSheet } from "./widgets.js";

/** A reader sends its keys faster than this. */
const MAX_KEY_INTERVAL_MS = 300;
/** A stray key before Enter must not lock the device. */
const MIN_BADGE_LENGTH = 3;

export function listenForBadges() {
  let [badge, typedAt] = ["", 0];
  /** @param {KeyboardEvent} event */
  function handleKeyDown(event) {
    const { key, repeat, target, timeStamp } = event;
    if (!session.client?.grant?.is_pooled || repeat || target instanceof HTMLInputElement) return;
    if (timeStamp - typedAt > MAX_KEY_INTERVAL_MS) badge = "";
    typedAt = timeStamp;
    if (key.length === 1) badge = (badge + key).trimStart();
    if (key !== "Enter") return;
    if (badge.length >= MIN_BADGE_LENGTH) {
      event.preventDefault();
      event.stopPropagation();
      closeSheet();
      sendCommand(`sign-in ${badge}`);
    }
    badge = "";
  }
  addEventListener("keydown", handleKeyDown, { capture: true });
}
