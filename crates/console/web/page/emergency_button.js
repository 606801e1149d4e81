// The emergency button. It acts only after it has been held, so that a pocket or a sleeve does not.

import { createElement } from "../dom.js";
import { getStatus, sendCommand, session } from "./session.js";
import { getText } from "./texts.js";
import { createIcon, showHint } from "./widgets.js";

/** Also in `page.css`. */
const HOLD_DURATION_MS = 1500;
const VIBRATION_MS = 400;

export function createEmergencyButton() {
  const label = createElement(
    "span",
    {},
    getText("emergency"),
    createElement("small", {}, getText("hold_hint")),
  );
  const button = createElement("button", "emergency", createIcon("warning"), label);
  let holdTimer = 0;

  function stopHold() {
    clearTimeout(holdTimer);
    holdTimer = 0;
    button.classList.remove("held");
  }

  function startHold() {
    button.classList.add("held");
    holdTimer ||= setTimeout(() => {
      stopHold();
      if (!getStatus()) return showHint("emergency_not_sent");
      session.acknowledgedBy = "";
      sendCommand("emergency");
      navigator.vibrate?.(VIBRATION_MS);
    }, HOLD_DURATION_MS);
  }

  function cancelHold() {
    if (holdTimer) showHint("hold_longer");
    stopHold();
  }

  button.onpointerdown = ({ button: buttonIndex, pointerId }) => {
    if (buttonIndex !== 0) return;
    // A finger that slips off the button still holds it.
    button.setPointerCapture(pointerId);
    startHold();
  };
  button.onkeydown = ({ key, repeat }) => ([" ", "Enter"].includes(key) && !repeat ? startHold() : undefined);
  button.onpointerup = button.onpointercancel = button.onkeyup = button.onblur = cancelHold;
  button.oncontextmenu = (event) => event.preventDefault();
  return button;
}
