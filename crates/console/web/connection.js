// States how far the page can be trusted: in the header, in a banner, and in the tab's title.

import { MAX_UNGROUPED_COUNT } from "./alert_groups.js";
import { moveSession } from "./api.js";
import { createButton, createElement, createRow } from "./dom.js";
import { getEvacuationTitle } from "./evacuation/roll_call_stream.js";
import { createValueRow } from "./live_list.js";
import { hasOutdatedRoutes, listOpenAlerts, store, subscribeTo } from "./store.js";
import { listUsableControlNodes } from "./stream.js";
import { findAlarm } from "./voice/alarm.js";

const NOT_LIVE_TEXT =
  "Connection lost. This page is out of date, and shows no new emergency alerts. Reconnecting.";
const VOICE_TEXT = "changes are refused. Voice continues on existing routes.";

/** @returns {string[]} The indicator's label, the CSS class, and the banner's text. */
function describeConnection() {
  if (!store.isLive || !store.status) return ["Not live", "danger", NOT_LIVE_TEXT];
  const { problems, node, leader, message } = store.status;
  const sites = problems.filter(({ kind }) => kind === "site_unreachable").map(({ subject }) => subject);
  const siteText = sites.length
    ? `No relay of ${sites.join(", ")} is reachable from here. People there may show as offline, and their alerts may be missing.`
    : "";
  if (!problems.some(({ kind }) => kind === "changes_refused"))
    return siteText ? ["Partly live", "danger", siteText] : ["Live", "success", ""];
  if (problems.some(({ kind, subject }) => kind === "disk_failing" && subject === node))
    return [
      "Disk failure",
      "danger",
      `${node} cannot write its disk, so these routes may be out of date, and ${VOICE_TEXT} ${siteText}`,
    ];
  if (hasOutdatedRoutes())
    return [
      "Out of date",
      "danger",
      `These routes are out of date: other nodes use routes that ${node} lacks. It has no control majority, so ${VOICE_TEXT} ${siteText}`,
    ];
  return leader
    ? ["Read-only", "warning", `At ${node}, ${VOICE_TEXT} Cause: ${message}. ${siteText}`]
    : ["No majority", "warning", `No control majority: ${VOICE_TEXT} ${siteText}`];
}

/**
 * @param {AbortSignal} signal
 * @returns {HTMLElement[]} The header's indicator, and the banner.
 */
export function createConnectionState(signal) {
  const indicator = createElement("span", { className: "badge", id: "connection" }, "Connecting");
  const banner = createValueRow(
    createElement("div", { role: "status", hidden: true }),
    (/** @type {{text: string, nodes: {name: string, origin: string}[]}} */ { text, nodes }) => [
      createElement("p", {}, text),
      nodes.length > 0 &&
        createRow(
          ...nodes.map(({ name, origin }) => createButton(`Open ${name}`, () => moveSession(origin))),
        ),
    ],
  );
  function renderState() {
    const [label, kind, text] = describeConnection();
    const names = [...new Set(listOpenAlerts().map((alert) => alert.user_name))];
    const warning =
      findAlarm()?.title ?? (text ? label : store.evacuations.map(getEvacuationTitle).join(", "));
    const senders = names.length > MAX_UNGROUPED_COUNT ? `${names.length} people` : names.join(", ");
    document.title = names.length ? `EMERGENCY: ${senders}` : `${warning && `${warning}: `}Quayvox`;
    const title = `Control node: ${store.status?.node ?? "none"}`;
    Object.assign(indicator, { textContent: label, className: `badge ${kind}`, title });
    Object.assign(banner.element, { hidden: !text, className: `banner ${kind}` });
    // The browser refuses a failover to a node whose certificate it does not trust yet.
    const nodes = store.isLive && store.status?.has_majority ? [] : listUsableControlNodes();
    banner.renderItem({ text, nodes });
    document.body.classList.toggle("disconnected", !store.isLive);
    document.body.classList.toggle("outdated", hasOutdatedRoutes());
  }
  subscribeTo("status", renderState, signal);
  subscribeTo("alerts", renderState, signal);
  if (store.status) renderState();
  return [indicator, banner.element];
}
