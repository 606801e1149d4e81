// Emergency alerts: a flashing banner on every page, the tab's title, and a repeating tone.

import { canChange, postJson } from "./api.js";
import { createButton, createElement, formatTime } from "./dom.js";
import { store, subscribeTo } from "./store.js";

/** @typedef {{id: string, user: number, user_name: string, site: string, raised_at: string, acknowledged_by: string | null}} Alert */

const TONE_INTERVAL_MS = 1000;
const TONE_DURATION_S = 0.3;

/** @type {() => Alert[]} */
const listOpenAlerts = () => store.alerts.filter((alert) => alert.acknowledged_by === null);

/** @param {Alert} alert */
function createAlertRow({ id, user, user_name, site, raised_at, acknowledged_by }) {
  const details = `${site}, ${formatTime(raised_at)}`;
  if (acknowledged_by !== null) {
    return createElement(
      "p",
      "banner danger",
      `Emergency of ${user_name} (${details}): acknowledged by ${acknowledged_by}`,
    );
  }
  const channels = store.users.get(user)?.channels.map((channel) => store.channels.get(channel)?.name) ?? [];
  return createElement(
    "div",
    { className: "row alert", role: "alert" },
    createElement("strong", {}, `EMERGENCY: ${user_name}`),
    createElement("small", {}, [...channels, details].join(" · ")),
    canChange() && createButton("Acknowledge", () => postJson("/v1/alerts/acknowledge", { id })),
  );
}

export function createAlertList() {
  const list = createElement("div", "alerts");
  subscribeTo("alerts", () => {
    const alerts = new Set([...listOpenAlerts(), ...store.alerts]);
    list.replaceChildren(...[...alerts].map(createAlertRow));
    const names = listOpenAlerts().map((alert) => alert.user_name);
    document.title = names.length ? `EMERGENCY: ${names.join(", ")}` : "Quayvox";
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
