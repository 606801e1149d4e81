// Groups the emergencies by place when there are too many for a row each.

import { describeLocation, omitLocation } from "./alert_location.js";
import {
  createAcknowledgeButton,
  createEmergencyContent,
  dismissAlerts,
  getPlace,
  groupItems,
} from "./alerts.js";
import { postJson } from "./api.js";
import { createButton, createElement, createRow, createTime, setText } from "./dom.js";
import { createLineList, showDialog } from "./forms.js";
import { createValueRow } from "./live_list.js";
import { publishUpdate } from "./store.js";

/** @typedef {import("./alerts.js").Emergency} Emergency */
/**
 * The emergencies of one place, in a form that is cheap to compare.
 * @typedef {object} EmergencyGroup
 * @property {string} key
 * @property {boolean} isOpen
 * @property {boolean} isExpanded
 * @property {string} place
 * @property {number} count
 * @property {boolean} mayAcknowledge
 * @property {string[]} names Of the first senders.
 * @property {string} raisedAt Of the first.
 */
/** @typedef {Emergency | EmergencyGroup} EmergencyRow */

/** Up to this many open, or acknowledged, emergencies are not grouped. */
export const MAX_UNGROUPED_COUNT = 8;
/** These keep their rows, so that a dispatcher sees the result of an acknowledgement. */
const LATEST_ACKNOWLEDGED_COUNT = 3;
const MAX_NAME_COUNT = 3;
/** An expanded group shows this many of its oldest emergencies. */
const MAX_EXPANDED_COUNT = 50;

/** @type {Map<string, Emergency[]>} By the key of a group, as last rendered. */
let groupMembers = new Map();
/** @type {string | null} One group is expanded at a time. */
let expandedKey = null;

/** @type {(emergency: Emergency) => import("./alerts.js").Alert} */
const getLatestAlert = ({ alerts }) => alerts[alerts.length - 1];

/** @type {(emergency: Emergency) => string} */
const getSenderName = (emergency) => getLatestAlert(emergency).user_name;

/** @type {(left: Emergency, right: Emergency) => number} */
const compareAcknowledgements = (left, right) =>
  Date.parse(getLatestAlert(left).acknowledged_at ?? "") -
  Date.parse(getLatestAlert(right).acknowledged_at ?? "");

/** @type {(emergency: Emergency) => string} */
const getGroupKey = (emergency) =>
  `${emergency.isOpen ? "open" : "acknowledged"} at ${getPlace(getLatestAlert(emergency))}`;

/**
 * Returns the rows for `emergencies`, in the order of each row's first one.
 * @param {Emergency[]} emergencies
 * @returns {EmergencyRow[]}
 */
export function groupEmergencies(emergencies) {
  const openCount = emergencies.filter(({ isOpen }) => isOpen).length;
  const acknowledged = emergencies.filter(({ isOpen }) => !isOpen);
  const isCrowded = acknowledged.length > MAX_UNGROUPED_COUNT;
  const latest = acknowledged.sort(compareAcknowledgements).slice(-LATEST_ACKNOWLEDGED_COUNT);
  /** @type {(emergency: Emergency) => boolean} */
  const isGrouped = (emergency) =>
    emergency.isOpen ? openCount > MAX_UNGROUPED_COUNT : isCrowded && !latest.includes(emergency);
  groupMembers = groupItems(emergencies, (item) => (isGrouped(item) ? getGroupKey(item) : item.key));
  return [...groupMembers].flatMap(([key, members]) => {
    if (members.length === 1) return members;
    const isExpanded = key === expandedKey;
    const group = {
      key,
      isOpen: members[0].isOpen,
      isExpanded,
      place: getPlace(getLatestAlert(members[0])),
      count: members.length,
      mayAcknowledge: members.some(({ mayAcknowledge }) => mayAcknowledge),
      names: members.slice(0, MAX_NAME_COUNT).map(getSenderName),
      raisedAt: members[0].alerts[0].raised_at,
    };
    return /** @type {EmergencyRow[]} */ ([group, ...members.slice(0, isExpanded ? MAX_EXPANDED_COUNT : 0)]);
  });
}

/**
 * Acknowledges exactly the emergencies that the dialog lists, so none that arrives meanwhile.
 * @param {EmergencyGroup} group
 */
function showAcknowledgementDialog({ key, place }) {
  const members = (groupMembers.get(key) ?? []).filter(({ mayAcknowledge }) => mayAcknowledge);
  const ids = members.map((emergency) => getLatestAlert(emergency).id);
  const text = "This stops their sirens, and tells each sender that a dispatcher has the emergency.";
  const fields = [createElement("p", {}, text), createLineList(members.map(getSenderName))];
  if (ids.length > 0)
    showDialog(`Acknowledge ${ids.length} at ${place}`, fields, "Acknowledge all", () =>
      postJson("/v1/alerts/acknowledge", { ids }),
    );
}

/**
 * Its text can change many times a second. Its buttons stay, because replacing one loses a click.
 * @param {EmergencyGroup} group
 */
function createGroupRow(group) {
  const { key, isOpen, place } = group;
  const toggleButton = createButton("", toggleGroup, "link");
  const actionButton = isOpen
    ? createAcknowledgeButton("Acknowledge all…", () => showAcknowledgementDialog(group))
    : createButton("Dismiss", dismissGroup, "link");
  const [title, summary] = [createElement("strong", {}), createElement("p", {})];
  // With the role "alert", a screen reader would interrupt itself at each new count.
  const properties = { className: isOpen ? "banner alert" : "banner", role: "group", ariaLabel: key };
  const element = createElement("div", properties, title, summary, createRow(toggleButton, actionButton));
  function toggleGroup() {
    expandedKey = key === expandedKey ? null : key;
    publishUpdate("alerts");
  }
  function dismissGroup() {
    dismissAlerts((groupMembers.get(key) ?? []).flatMap(({ alerts }) => alerts));
  }
  let renderedJson = "";
  /** @param {EmergencyGroup} item */
  function renderItem(item) {
    if (renderedJson === (renderedJson = JSON.stringify(item))) return;
    const { isExpanded, count, mayAcknowledge, names, raisedAt } = item;
    title.textContent = isOpen
      ? `${count} EMERGENCIES: ${place}`
      : `${count} emergencies at ${place}: acknowledged`;
    const others = count > names.length ? ` and ${count - names.length} more` : "";
    summary.replaceChildren(`${names.join(", ")}${others} · since `, createTime(raisedAt));
    const showLabel = count > MAX_EXPANDED_COUNT ? `Show the first ${MAX_EXPANDED_COUNT}` : "Show each";
    const label = isExpanded ? "Hide" : showLabel;
    if (toggleButton.textContent !== label) toggleButton.textContent = label;
    toggleButton.ariaExpanded = String(isExpanded);
    actionButton.hidden = isOpen && !mayAcknowledge;
  }
  return { element, renderItem };
}

/** A new position changes only one element, because replacing a button loses a click. */
function createSenderRow() {
  const location = createElement("span", { className: "location", ariaLive: "off" });
  /** @type {import("./live_list.js").Row<Emergency>} */
  const row = createValueRow(createElement("div", {}), (emergency, element) =>
    createEmergencyContent(emergency, element, location),
  );
  /** @param {Emergency} emergency */
  function renderItem(emergency) {
    setText(location, describeLocation(emergency.alerts));
    row.renderItem({ ...emergency, alerts: emergency.alerts.map(omitLocation) });
  }
  return { element: row.element, renderItem };
}

/** @type {(item: EmergencyRow) => import("./live_list.js").Row<any>} */
export const createEmergencyRow = (item) => ("alerts" in item ? createSenderRow() : createGroupRow(item));
