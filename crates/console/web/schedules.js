// Scheduled changes: their table, and which of them need a dispatcher.

import { canChange, canChangeSite, getJson, postJson, session } from "./api.js";
import { trackChange } from "./changes.js";
import {
  createBadge,
  createButton,
  createElement,
  createPanel,
  createRow,
  createTime,
  formatShortTime,
  formatCount,
  showToast,
} from "./dom.js";
import { createLineList, showDialog } from "./forms.js";
import { LiveTable } from "./live_list.js";
import { Poller } from "./poller.js";
import { publishUpdate, store, subscribeTo } from "./store.js";

/**
 * @typedef {object} Schedule
 * @property {string} id
 * @property {string} at
 * @property {string} description
 * @property {string} actor
 * @property {string[]} sites
 * @property {"pending" | "suspended" | "applied" | "failed"} state
 * @property {string | null} [ran_at]
 * @property {string[]} held_back_descriptions
 * @property {string[]} skipped
 * @property {string | null} error
 */

const STATE_TONES = { pending: "accent", suspended: "warning", applied: "success", failed: "danger" };
/** A run that starts later than this after its due time is shown with both times. */
const LATE_RUN_THRESHOLD_MS = 2000;

let isLoaded = false;

export const schedulePoller = new Poller({
  fetchData: () => getJson("/v1/schedules"),
  renderData(schedules) {
    [isLoaded, store.schedules] = [true, schedules];
    publishUpdate("schedules");
  },
});

/**
 * Returns an empty string if `schedule` needs no dispatcher.
 * @param {Schedule} schedule
 */
export function describeScheduleProblem({ at, description, actor, state, held_back_descriptions, skipped }) {
  const problems = [
    state === "failed" && "failed",
    state === "suspended" && `will not run, because ${actor} has lost the rights for it`,
    held_back_descriptions.length &&
      `held back ${formatCount(held_back_descriptions.length, "safety-critical move")}`,
    skipped.length && `skipped ${formatCount(skipped.length, "row")}`,
  ].filter(Boolean);
  return problems.length
    ? `The change due ${formatShortTime(Date.parse(at))} ${problems.join(" and ")}: ${description}`
    : "";
}

/** @param {Schedule} schedule */
function createActions({ id, description, actor, sites, state, held_back_descriptions }) {
  /** @type {(label: string, result: string, confirmAction?: () => Promise<boolean>) => HTMLElement} */
  const createAction = (label, result, confirmAction) =>
    createButton(label, async () => {
      if (confirmAction && !(await confirmAction())) return;
      await postJson(`/v1/schedules/${label.toLowerCase()}`, { id }).finally(() =>
        schedulePoller.refreshData(),
      );
      showToast(`${result}: ${description}`);
    });
  function confirmDismissal() {
    const text = createElement("p", {}, "These safety-critical moves have not been made, and will not be:");
    const fields = [text, createLineList(held_back_descriptions)];
    return showDialog(`Dismiss ${description}`, fields, "Discard moves", () => {});
  }
  async function applyHeldBack() {
    const request = { path: "/v1/schedules/confirm", body: { id, base_version: store.version } };
    const fields = [createLineList(held_back_descriptions)];
    if (!(await showDialog("Safety-critical channels were in use", fields, "Change anyway", () => {})))
      return;
    await trackChange({ summary: "Apply held-back moves", names: held_back_descriptions, request });
    await schedulePoller.refreshData();
  }
  async function showContents() {
    const { contents } = await getJson("/v1/schedule", { id });
    showDialog(description, [createLineList(contents)], "Close");
  }
  const actions = [
    held_back_descriptions.length > 0 && createButton("Apply held-back moves", applyHeldBack, "primary"),
    state === "suspended" && createAction("Keep", "Kept, in your name"),
    ["pending", "suspended"].includes(state)
      ? createAction("Cancel", "Cancelled")
      : createAction("Dismiss", "Dismissed", held_back_descriptions.length ? confirmDismissal : undefined),
  ];
  const isAuthor = canChange() && [session.name, `token:${session.name}`].includes(actor);
  const isPermitted = isAuthor || (sites.length ? sites : [""]).every(canChangeSite);
  return createRow(createButton("Contents", showContents, "link"), ...(isPermitted ? actions : []));
}

/** @param {Schedule} schedule */
const createTimeCell = ({ at, ran_at }) =>
  ran_at && Date.parse(ran_at) - Date.parse(at) > LATE_RUN_THRESHOLD_MS
    ? createElement("div", {}, createTime(ran_at), createElement("p", "secondary", "Due ", createTime(at)))
    : createTime(at);

/** @param {Schedule} schedule */
const createCells = (schedule) => [
  createTimeCell(schedule),
  createElement(
    "div",
    {},
    schedule.description,
    createElement("p", "error", schedule.error),
    ...schedule.held_back_descriptions.map((text) =>
      createElement("p", {}, createBadge("Held back", "warning"), ` ${text}`),
    ),
    ...schedule.skipped.map((text) => createElement("p", {}, createBadge("Skipped", "danger"), ` ${text}`)),
  ),
  schedule.actor,
  createBadge(schedule.state, STATE_TONES[schedule.state]),
  createActions(schedule),
];

/** @param {AbortSignal} signal */
export function createSchedulePanel(signal) {
  const headings = ["Time", "Change", "By", "State", ""];
  const table = new LiveTable(headings, ({ id }) => id, createCells, "Nothing is scheduled.");
  const renderTable = () => isLoaded && table.renderItems(store.schedules);
  subscribeTo("schedules", renderTable, signal);
  renderTable();
  schedulePoller.refreshData();
  return createPanel("Scheduled changes", schedulePoller.notice, table.element);
}
