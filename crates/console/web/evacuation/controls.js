// The state of a site's evacuation, with the actions that start, address and end it.

import { canChangeSite } from "../api.js";
import { createButton, createElement, createRow, formatCount, formatTime } from "../dom.js";
import { showDialog } from "../forms.js";
import { createValueRow } from "../live_list.js";
import { createAddressButton } from "../voice/panel.js";
import { getEvacuationTitle, isSafe, sendOrder } from "./roll_call_stream.js";

/** @typedef {import("./roll_call_stream.js").Evacuation} Evacuation */
/** @typedef {import("./roll_call_stream.js").RollCall} RollCall */

/**
 * @param {string} site
 * @param {boolean} drill
 */
function showStartDialog(site, drill) {
  // A repetition after a lost answer starts no second one.
  const key = crypto.randomUUID();
  const text = `Every device at ${site} sounds the evacuation message${drill ? ", marked as a drill," : ""} until the all-clear.`;
  return showDialog(
    drill ? `Start a drill at ${site}` : `Evacuate ${site}`,
    [createElement("p", {}, text)],
    drill ? "Start the drill" : "Evacuate now",
    () => sendOrder("start", { site, drill, key }),
  );
}

/**
 * @param {Evacuation} evacuation
 * @param {number} missingCount
 */
function showEndDialog({ site, id }, missingCount) {
  const fields = [
    createElement("p", {}, `Every device at ${site} stops sounding the evacuation message.`),
    createElement(
      "p",
      "banner danger",
      missingCount > 0 && `The roll call has ${formatCount(missingCount, "unconfirmed name")}.`,
    ),
  ];
  return showDialog(`All clear at ${site}`, fields, "Give the all-clear", () =>
    sendOrder("end", { site, id }),
  );
}

/** @type {(evacuation: Evacuation) => string} */
export const describeEvacuation = ({ started_by, started_at, ended_by, ended_at }) =>
  `Started by ${started_by}, ${formatTime(started_at)}.${ended_at ? ` Ended by ${ended_by}, ${formatTime(ended_at)}.` : ""}`;

/**
 * @param {string} site
 * @param {() => RollCall} getRollCall
 * @returns {import("../live_list.js").Row<Evacuation | null>} It takes the site's active evacuation.
 */
export function createEvacuationControls(site, getRollCall) {
  /** @param {Evacuation} active */
  function countMissing(active) {
    const { evacuation, entries } = getRollCall();
    return evacuation?.id === active.id ? entries.filter((entry) => !isSafe(entry)).length : 0;
  }
  return createValueRow(createElement("div", "stack"), (/** @type {Evacuation | null} */ active) => [
    active
      ? createElement(
          "div",
          { className: `banner ${active.drill ? "warning" : "danger"}`, role: "status" },
          createElement("strong", {}, getEvacuationTitle(active)),
          createElement("p", {}, describeEvacuation(active)),
        )
      : createElement("p", "secondary", `No evacuation is active at ${site}.`),
    canChangeSite(site) &&
      createRow(
        (!active || active.drill) &&
          createButton(`Evacuate ${site}`, () => showStartDialog(site, false), "evacuate"),
        !active && createButton("Start a drill", () => showStartDialog(site, true)),
        active && createAddressButton(site),
        active && createButton("All clear", () => showEndDialog(active, countMissing(active))),
      ),
  ]);
}
