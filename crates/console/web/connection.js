// States how far the page can be trusted: in the header, in a banner, and in the tab's title.

import { getToken } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { listOpenAlerts, listOtherControlNodes, store, subscribeTo } from "./store.js";

const NOT_LIVE_TEXT =
  "Connection lost. This page is out of date, and shows no new emergency alerts. Reconnecting. ";
const NO_MAJORITY_TEXT = "No control majority: changes are refused. Voice continues on existing routes. ";

/** @returns {string[]} The indicator's label, the CSS class, and the banner's text. */
function describeConnection() {
  if (!store.isLive || !store.status) return ["Not live", "danger", NOT_LIVE_TEXT];
  const relays = store.status.nodes.filter((node) => node.role === "relay");
  const sites = new Set(relays.map((relay) => relay.site));
  relays.filter((relay) => relay.health !== "unreachable").forEach((relay) => sites.delete(relay.site));
  const siteText = sites.size
    ? `No relay of ${[...sites].join(", ")} is reachable from here. People there may show as offline, and their alerts may be missing.`
    : "";
  if (!store.status.has_majority) return ["No majority", "warning", NO_MAJORITY_TEXT + siteText];
  return siteText ? ["Partly live", "warning", siteText] : ["Live", "success", ""];
}

/** @type {(node: {name: string, origin: string}) => HTMLElement} */
const createNodeButton = ({ name, origin }) =>
  createButton(`Open ${name}`, () => location.assign(`${origin}/#token=${getToken()}`));

/** @returns {HTMLElement[]} The header's indicator, and the banner. */
export function createConnectionState() {
  const indicator = createElement("span", { className: "badge", id: "connection" }, "Connecting");
  const banner = createElement("p", { className: "banner", role: "status" });
  function renderState() {
    const [label, kind, text] = describeConnection();
    const names = listOpenAlerts().map((alert) => alert.user_name);
    document.title = names.length ? `EMERGENCY: ${names.join(", ")}` : `${text && `${label}: `}Quayvox`;
    if (indicator.textContent === label && (banner.firstChild?.textContent ?? "") === text) return;
    Object.assign(indicator, { textContent: label, className: `badge ${kind}` });
    Object.assign(banner, { textContent: text, className: `banner ${kind}` });
    // The browser refuses a failover to a node whose certificate it does not trust yet.
    if (!store.isLive || !store.status?.has_majority)
      banner.append(...listOtherControlNodes().map(createNodeButton));
    document.body.classList.toggle("disconnected", !store.isLive);
  }
  subscribeTo("status", renderState);
  subscribeTo("alerts", renderState);
  return [indicator, banner];
}
