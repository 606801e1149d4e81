// The roll call's table, its printed form and its export.

import { appendQuery, canChangeSite } from "../api.js";
import {
  createBadge,
  createButton,
  createElement,
  createPanel,
  createRow,
  createSelectField,
  createTable,
  formatTime,
  setText,
  TIME_ZONE,
} from "../dom.js";
import { downloadFile } from "../downloads.js";
import { showDialog } from "../forms.js";
import { createValueRow, LiveTable } from "../live_list.js";
import { showRecording } from "../pages/incidents.js";
import { releaseLayout } from "../pointer.js";
import { foldCase, store, toSearchText } from "../store.js";
import { findSiteOrigin } from "../stream.js";
import { describeEvacuation } from "./controls.js";
import { getEvacuationTitle, isSafe, sendOrder } from "./roll_call_stream.js";

/** @typedef {import("./roll_call_stream.js").Entry} Entry */
/** @typedef {import("./roll_call_stream.js").RollCall} RollCall */

const PAGE_SIZE = 100;
export const UNKNOWN_PLACE = "Unknown place";
/** Labels and tones, the most urgent first. */
const STATES = {
  not_reached: ["Not reached", "danger"],
  reached: ["Reached, not played", "danger"],
  played: ["Played", "warning"],
  confirmed: ["Confirmed", "success"],
  marked_safe: ["Marked safe", "success"],
};
/** @type {Record<string, (entry: Entry) => boolean>} */
const FILTERS = {
  "Not confirmed": (entry) => !isSafe(entry),
  Confirmed: isSafe,
  Everyone: () => true,
};

/** @type {(entries: Entry[]) => Entry[][]} In the order of `STATES`. */
const groupByState = (entries) =>
  Object.keys(STATES).map((state) => entries.filter((entry) => entry.state === state));

/** @type {(entry: Entry) => string} */
const describeWearer = ({ vacant, guest, number, device }) =>
  vacant ? "Vacant device" : [guest && "Guest", number, device].filter(Boolean).join(" · ");

/** @type {(entry: Entry) => string} */
const describeState = ({ state, marked_by }) => `${STATES[state][0]}${marked_by ? ` by ${marked_by}` : ""}`;

/** @type {(entry: Entry) => string} */
const describeLastContact = ({ online, last_seen }) =>
  online ? "Online" : last_seen ? formatTime(last_seen) : "Unknown";

/** @type {(entry: Entry) => string} */
const describeLocation = ({ place, position, position_at }) =>
  [
    place,
    position &&
      position_at &&
      `${position.latitude.toFixed(5)}, ${position.longitude.toFixed(5)} at ${formatTime(position_at)}`,
  ]
    .filter(Boolean)
    .join(" · ");

/** @type {WeakMap<Entry, string>} */
const searchTexts = new WeakMap();

/** @param {Entry} entry */
function getSearchText(entry) {
  const { name, number, device, place } = entry;
  const text =
    searchTexts.get(entry) ?? toSearchText([name, number, device, place ?? UNKNOWN_PLACE].join("\n"));
  searchTexts.set(entry, text);
  return text;
}

/** @type {(rollCall: RollCall) => string} */
const describeStaleness = ({ isLoaded, isLive, isSiteReachable, evacuation }) => {
  if (!isLive) return isLoaded ? "Connection lost. This roll call is out of date. Reconnecting." : "";
  return isSiteReachable || evacuation?.ended_at
    ? ""
    : "No relay of this site is reachable from here, so its devices and this roll call may be out of step. Use a control node or a dispatcher's headset at the site.";
};

/** @param {RollCall} rollCall */
function createPrintout(rollCall) {
  const { evacuation, entries } = rollCall;
  const sections = groupByState(entries).flatMap((group, index) => {
    const rows = group.map((entry) => [
      isSafe(entry) ? "☑" : "☐",
      entry.name,
      describeWearer(entry),
      describeState(entry),
      describeLastContact(entry),
      describeLocation(entry),
    ]);
    const title = `${Object.values(STATES)[index][0]}: ${group.length}`;
    const headings = ["", "Name", "", "State", "Last seen", "Place"];
    return rows.length ? [createElement("h3", {}, title), createTable(headings, rows, "")] : [];
  });
  return createElement(
    "article",
    "printout",
    evacuation && createElement("h2", {}, `Roll call. ${getEvacuationTitle(evacuation)}`),
    evacuation &&
      createElement("p", {}, `${describeEvacuation(evacuation)} Printed ${formatTime(Date.now())}.`),
    createElement("p", {}, describeStaleness(rollCall)),
    ...sections,
  );
}

/**
 * @param {string} site
 * @param {() => RollCall} getRollCall
 * @param {AbortSignal} signal
 */
export function createRollCallPanel(site, getRollCall, signal) {
  let pageIndex = 0;
  /** An exact filter, since "Berth 1" is a part of "Berth 12". */
  let selectedPlace = "";
  /** @param {Entry} entry */
  function showMarkDialog({ user, name }) {
    const [id, text] = [getRollCall().evacuation?.id, "Do this only if somebody has seen them."];
    return showDialog(`Mark ${name} as safe`, [createElement("p", {}, text)], "Mark as safe", () =>
      sendOrder("mark-safe", { site, id, users: [user] }),
    );
  }
  /** @type {(entry: Entry) => HTMLElement} */
  const createMarkButton = (entry) =>
    isSafe(entry)
      ? createButton("Undo mark", () =>
          sendOrder("mark-safe", { site, id: getRollCall().evacuation?.id, users: [entry.user], undo: true }),
        )
      : createButton("Mark safe", () => showMarkDialog(entry));
  const table = new LiveTable(
    ["Name", "State", "Last seen", "Place", ""],
    (/** @type {Entry} */ entry) => entry.user,
    (entry) => [
      createRow(entry.name, createElement("span", "secondary", describeWearer(entry))),
      createBadge(describeState(entry), STATES[entry.state][1]),
      describeLastContact(entry),
      describeLocation(entry),
      canChangeSite(site) && entry.state !== "confirmed" && createMarkButton(entry),
    ],
    "Nobody matches.",
  );
  const counts = createValueRow(createElement("div", "row counts"), (/** @type {number[]} */ values) =>
    Object.values(STATES).map(
      ([label, tone], index) =>
        (values[index] > 0 || index % 4 !== 1) &&
        createBadge(`${label}: ${values[index].toLocaleString()}`, values[index] ? tone : ""),
    ),
  );
  const search = createElement("input", {
    type: "search",
    size: 28,
    placeholder: "Name, number, device or place",
    ariaLabel: "Search",
  });
  const filterField = createSelectField("Show", "filter", Object.keys(FILTERS));
  const filter = /** @type {HTMLSelectElement} */ (filterField.lastElementChild);
  const placeButton = createButton("", () => selectPlace(""));
  const [heading, warning] = [createElement("p", "secondary"), createElement("p", "banner danger")];
  const previousButton = createButton("Previous", () => showPage(pageIndex - 1));
  const nextButton = createButton("Next", () => showPage(pageIndex + 1));
  const pageLabel = createElement("span", "secondary");
  const pager = createRow(previousButton, pageLabel, nextButton);
  async function exportRollCall() {
    const query = { site, id: getRollCall().evacuation?.id, time_zone: TIME_ZONE };
    return downloadFile(
      appendQuery(`${await findSiteOrigin(site)}/v1/evacuations/status.csv`, query),
      `roll call ${site}.csv`,
    );
  }
  function openRecording() {
    const { started_at = "", ended_at } = getRollCall().evacuation ?? {};
    showRecording(
      `evacuation of ${site}`,
      Date.parse(started_at),
      ended_at ? Date.parse(ended_at) : Date.now(),
    );
  }
  const hasRecorder = store.status?.nodes.some(({ role }) => role === "recorder");
  const actions = [
    createButton("Print", () => print()),
    createButton("Export CSV", exportRollCall),
    hasRecorder && createButton("Recording", openRecording),
  ];
  const content = createElement(
    "div",
    "stack",
    counts.element,
    createRow(filter, search, placeButton, ...actions, pager),
    table.element,
  );

  function renderRollCall() {
    const rollCall = getRollCall();
    const { isLoaded, evacuation, entries } = rollCall;
    const emptyText = isLoaded ? `${site} has had no evacuation.` : "Loading";
    const kind = evacuation?.drill ? "Drill. " : "";
    setText(heading, evacuation ? kind + describeEvacuation(evacuation) : emptyText);
    setText(warning, describeStaleness(rollCall));
    content.hidden = !evacuation;
    const groups = groupByState(entries);
    counts.renderItem(groups.map((group) => group.length));
    const text = foldCase(search.value);
    const matches = groups
      .flat()
      .filter(FILTERS[filter.value])
      .filter((entry) => !selectedPlace || (entry.place ?? UNKNOWN_PLACE) === selectedPlace)
      .filter((entry) => !text || getSearchText(entry).includes(text));
    const pageCount = Math.max(1, Math.ceil(matches.length / PAGE_SIZE));
    pageIndex = Math.min(pageIndex, pageCount - 1);
    [pager.hidden, placeButton.hidden] = [pageCount === 1, !selectedPlace];
    [previousButton.disabled, nextButton.disabled] = [pageIndex === 0, pageIndex === pageCount - 1];
    setText(pageLabel, `Page ${pageIndex + 1} of ${pageCount}`);
    setText(placeButton, `Only ${selectedPlace} ✕`);
    table.renderItems(matches.slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE));
  }
  /** @param {number} index */
  function showPage(index) {
    pageIndex = index;
    releaseLayout();
    renderRollCall();
  }
  /** @param {string} place */
  function selectPlace(place) {
    selectedPlace = place;
    showPage(0);
    if (place) element.scrollIntoView();
  }
  search.oninput = filter.onchange = () => showPage(0);
  const removePrintout = () => document.querySelector(".printout")?.remove();
  function addPrintout() {
    removePrintout();
    if (getRollCall().evacuation) document.body.append(createPrintout(getRollCall()));
  }
  addEventListener("beforeprint", addPrintout, { signal });
  addEventListener("afterprint", removePrintout, { signal });
  signal.addEventListener("abort", removePrintout);
  const element = createPanel("Roll call", heading, warning, content);
  return { element, renderRollCall, selectPlace };
}
