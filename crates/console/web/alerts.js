// Emergency alerts: a flashing row on every page, and a repeating tone.

import { canChange, canChangeSite, postJson } from "./api.js";
import { createButton, createElement, createRow, createTime } from "./dom.js";
import { showOnBoard } from "./pages/board.js";
import { TOUCH_REACTION_MS } from "./pointer.js";
import { canChangeEntity, listOpenAlerts, publishUpdate, store } from "./store.js";
import { startInterval } from "./timers.js";
import { isPlayingEmergency } from "./voice/client.js";
import { createAnswerButton } from "./voice/panel.js";

/**
 * One press of the emergency button.
 * @typedef {object} Alert
 * @property {string} id
 * @property {number} user
 * @property {string} user_name
 * @property {string} site
 * @property {string} [place] The most exact known location.
 * @property {string | null} [located_at]
 * @property {import("./alert_location.js").Position | null} [position]
 * @property {string | null} [position_at]
 * @property {boolean} [escalated]
 * @property {string[]} channels
 * @property {string} raised_at
 * @property {boolean} provisional `raised_at` may still move earlier.
 * @property {string | null} acknowledged_by
 * @property {string | null} acknowledged_at
 */
/** @typedef {{key: string, isOpen: boolean, alerts: Alert[], mayAcknowledge: boolean}} Emergency One sender's alerts, oldest first. */

const TONE_INTERVAL_MS = 1000;
const TONE_DURATION_S = 0.3;

/** The ids of acknowledged alerts that this page no longer shows. */
const dismissedIds = new Set();

/** @param {Alert[]} alerts */
export function dismissAlerts(alerts) {
  alerts.forEach((alert) => dismissedIds.add(alert.id));
  publishUpdate("alerts");
}

/** @type {(alert: Alert) => string} */
export const getPlace = (alert) => alert.place || alert.site;

/**
 * @param {string} label
 * @param {() => unknown} handleClick
 */
export function createAcknowledgeButton(label, handleClick) {
  const button = createButton(label, handleClick);
  // It is the page's first tab stop.
  Object.assign(button, {
    tabIndex: 1,
    className: "acknowledge",
    ariaKeyShortcuts: "A Alt+A",
    title: "A, then Enter",
  });
  // On a phone it appears over the end of the page, where a tap may already be aimed.
  button.disabled = matchMedia("(pointer: coarse)").matches;
  setTimeout(() => (button.disabled = false), TOUCH_REACTION_MS);
  return button;
}

/**
 * A, or Alt+A in a text field, focuses the next Acknowledge button. A stray key must not acknowledge.
 * @param {KeyboardEvent} event
 */
export function handleAcknowledgeKey(event) {
  const isTyping = event.target instanceof Element && event.target.closest("input, select");
  const isShortcut = event.altKey ? event.code === "KeyA" : /^a$/i.test(event.key) && !isTyping;
  if (!isShortcut || event.ctrlKey || event.metaKey) return;
  const scope = document.querySelector("dialog[open]:last-of-type") ?? document;
  const buttons = [
    ...scope.querySelectorAll(/** @type {"button"} */ (".alert:not(.departed) .acknowledge:not([hidden])")),
  ];
  if (buttons.length === 0) return;
  event.preventDefault();
  buttons[(buttons.findIndex((button) => button === event.target) + 1) % buttons.length].focus();
}

/**
 * @param {Emergency} emergency
 * @param {HTMLElement} row
 * @param {HTMLElement} location Its owner keeps it current.
 */
export function createEmergencyContent({ isOpen, alerts, mayAcknowledge }, row, location) {
  const latest = alerts[alerts.length - 1];
  const { id, user_name, acknowledged_by } = latest;
  const channels = new Set(alerts.flatMap((alert) => alert.channels));
  Object.assign(row, { className: isOpen ? "banner alert" : "banner", role: isOpen ? "alert" : null });
  // It includes the sender's earlier alerts.
  const acknowledgeAlert = () => postJson("/v1/alerts/acknowledge", { id });
  return [
    createElement(
      "strong",
      {},
      isOpen ? `EMERGENCY: ${user_name}` : `Emergency of ${user_name}: acknowledged by ${acknowledged_by}`,
    ),
    createElement(
      "p",
      {},
      [...channels, getPlace(latest), ""].join(" · "),
      createTime(alerts[0].raised_at),
      alerts[0].provisional && " or earlier",
      alerts.length > 1 && ` · pressed ${alerts.length} times`,
      location,
    ),
    createRow(
      isOpen && createButton("Show on board", () => showOnBoard(user_name), "link"),
      isOpen && mayAcknowledge && createAnswerButton(user_name),
      isOpen
        ? mayAcknowledge && createAcknowledgeButton("Acknowledge", acknowledgeAlert)
        : createButton("Dismiss", () => dismissAlerts(alerts), "link"),
    ),
  ];
}

/** @type {<Item, Key>(items: Item[], getKey: (item: Item) => Key) => Map<Key, Item[]>} */
export const groupItems = (items, getKey) => {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (groups.has(key)) groups.get(key).push(item);
    else groups.set(key, [item]);
  }
  return groups;
};

/** @returns {Emergency[]} The open ones first. */
export function listEmergencies() {
  const shown = store.alerts.filter(({ id }) => !dismissedIds.has(id));
  const [openAlerts, shownAlerts] = [listOpenAlerts(), shown].map((list) =>
    groupItems(list, ({ user }) => user),
  );
  return [...new Set([...openAlerts.keys(), ...shownAlerts.keys()])].map((userId) => {
    const user = store.users.get(userId);
    const [open, all] = [openAlerts, shownAlerts].map((groups) => groups.get(userId) ?? []);
    // A row names one acknowledgement. Dismissing it shows the previous one.
    const acknowledged = all.filter((alert) => alert.acknowledged_at === all.at(-1)?.acknowledged_at);
    const alerts = (open.length ? open : acknowledged).map((alert) => ({
      ...alert,
      user_name: user?.name ?? alert.user_name,
    }));
    return {
      key: `emergency ${userId}`,
      isOpen: open.length > 0,
      alerts,
      mayAcknowledge:
        canChangeSite(alerts[0].site) ||
        (!!user && canChangeEntity(user)) ||
        (canChange() && open.some(({ escalated }) => escalated)),
    };
  });
}

/** Returns a button that is shown while the browser blocks sound, which it does until a click or key press. */
export function startAlertTone() {
  /** @type {AudioContext | undefined} */
  let audio;
  const button = createElement("button", { className: "badge warning", hidden: true }, "Enable sound");
  startInterval(() => {
    audio ??= new AudioContext();
    button.hidden = audio.state === "running" || navigator.userActivation.hasBeenActive;
    // The tone would mask the sender's speech, so the headset's own siren replaces it.
    if (listOpenAlerts().length === 0 || !button.hidden || isPlayingEmergency()) return;
    audio.resume();
    const oscillator = new OscillatorNode(audio, { frequency: 880, type: "triangle" });
    oscillator.connect(audio.destination);
    oscillator.start();
    oscillator.stop(audio.currentTime + TONE_DURATION_S);
  }, TONE_INTERVAL_MS);
  return button;
}
