// The part of an emergency's row that changes while it is open: the position, its age, and the escalation.

import { formatTime } from "./dom.js";
import { store, subscribeTo } from "./store.js";

/** @typedef {{latitude: number, longitude: number, accuracy_m: number | null, age_ms: number}} Position */

/** @type {WeakMap<Position, number>} By `performance.now()`, because this computer's clock may be wrong. */
const receptionTimes = new WeakMap();

subscribeTo("alerts", () => {
  for (const { position } of store.alerts)
    if (position && !receptionTimes.has(position)) receptionTimes.set(position, performance.now());
});

/** @param {Position} position */
function formatPosition(position) {
  const { latitude, longitude, accuracy_m, age_ms } = position;
  const now = performance.now();
  const ageS = Math.round((age_ms + now - (receptionTimes.get(position) ?? now)) / 1000);
  const age = ageS < 120 ? `${ageS} s` : `${Math.round(ageS / 60)} min`;
  const accuracy = accuracy_m === null ? "" : ` ±${accuracy_m} m`;
  return `${latitude.toFixed(5)}, ${longitude.toFixed(5)}${accuracy}, ${age} ago`;
}

/** @param {import("./alerts.js").Alert[]} alerts One sender's, oldest first. */
export function describeLocation(alerts) {
  const { position, located_at } = alerts.findLast((alert) => alert.located_at) ?? {};
  const isEscalated = alerts.some((alert) => alert.escalated && !alert.acknowledged_by);
  return [
    position ? formatPosition(position) : located_at && `located at ${formatTime(located_at)}`,
    isEscalated && "ESCALATED to all dispatchers",
  ]
    .filter(Boolean)
    .map((text) => ` · ${text}`)
    .join("");
}

/**
 * Returns `alert` without the fields that `describeLocation` shows.
 * @type {(alert: import("./alerts.js").Alert) => import("./alerts.js").Alert}
 */
export const omitLocation = (alert) => ({
  ...alert,
  position: null,
  position_at: null,
  located_at: null,
  escalated: false,
});
