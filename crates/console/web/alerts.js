// Emergency alerts: a flashing banner on every page, the tab's title, and a repeating tone.

import { canChange, postJson } from "./api.js";
import { createButton, createElement, formatTime } from "./dom.js";
import { showOnBoard } from "./pages/board.js";
import { listOpenAlerts, store, subscribeTo } from "./store.js";

/** @typedef {{id: string, user: number, user_name: string, site: string, raised_at: string, acknowledged_by: string | null}} Alert */

const TONE_INTERVAL_MS = 1000;
const TONE_DURATION_S = 0.3;

/** The ids of acknowledged alerts that this page no longer shows. */
const dismissedIds = new Set();

/** @param {Alert} alert */
function createAlertRow({ id, user, user_name, site, raised_at, acknowledged_by }) {
  const details = `${site}, ${formatTime(raised_at)}`;
  if (acknowledged_by !== null) {
    const text = `Emergency of ${user_name} (${details}): acknowledged by ${acknowledged_by}`;
    const row = createElement("div", { className: "row banner danger", hidden: dismissedIds.has(id) }, text);
    row.append(
      createButton(
        "Dismiss",
        () => {
          dismissedIds.add(id);
          row.remove();
        },
        "link",
      ),
    );
    return row;
  }
  const channels = store.users.get(user)?.channels.map((channel) => store.channels.get(channel)?.name) ?? [];
  return createElement(
    "div",
    { className: "row alert", role: "alert" },
    createElement("strong", {}, `EMERGENCY: ${user_name}`),
    createElement("small", {}, [...channels, details].join(" · ")),
    createButton("Show on board", () => showOnBoard(user_name), "link"),
    canChange() && createButton("Acknowledge", () => postJson("/v1/alerts/acknowledge", { id })),
  );
}

export function createAlertList() {
  const list = createElement("div", "alerts");
  subscribeTo("alerts", () => {
    const alerts = new Set([...listOpenAlerts(), ...store.alerts]);
    list.replaceChildren(...[...alerts].map(createAlertRow));
  });

  /** @type {AudioContext | undefined} */
  let audio;
  setInterval(() => {
    // Browsers allow sound only after a click or a key press.
    if (listOpenAlerts().length === 0 || !navigator.userActivation.hasBeenActive) return;
    audio ??= new AudioContext();
    const oscillator = new OscillatorNode(audio, { frequency: 880, type: "triangle" });
    oscillator.connect(audio.destination);
    oscillator.start();
    oscillator.stop(audio.currentTime + TONE_DURATION_S);
  }, TONE_INTERVAL_MS);
  return list;
}
