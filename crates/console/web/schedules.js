// Scheduled changes: their table, and a banner on every page for those that need a dispatcher.

import { canChange, getJson, postJson } from "./api.js";
import { submitChange } from "./changes.js";
import {
  createBadge,
  createButton,
  createElement,
  createPanel,
  createRow,
  createTable,
  createTime,
  formatCount,
} from "./dom.js";
import { publishUpdate, store, subscribeTo } from "./store.js";

/**
 * @typedef {object} Schedule
 * @property {string} id
 * @property {string} at
 * @property {string} description
 * @property {string} actor
 * @property {"pending" | "applied" | "failed"} state
 * @property {number | null} version
 * @property {object[]} held_back
 * @property {string[]} held_back_descriptions
 * @property {string | null} error
 */

const POLL_INTERVAL_MS = 3000;
const STATE_KINDS = { pending: "accent", applied: "success", failed: "danger" };

let isLoaded = false;

export async function loadSchedules() {
  // The connection banner reports a failure.
  const schedules = await getJson("/v1/schedules").catch(() => null);
  if (!schedules || (isLoaded && JSON.stringify(schedules) === JSON.stringify(store.schedules))) return;
  isLoaded = true;
  store.schedules = schedules;
  publishUpdate("schedules");
}

async function pollSchedules() {
  await loadSchedules();
  setTimeout(pollSchedules, POLL_INTERVAL_MS);
}

export function createScheduleBanner() {
  const banner = createElement("a", { className: "banner warning", href: "#rosters", hidden: true });
  subscribeTo("schedules", () => {
    const heldCount = store.schedules.reduce(
      (sum, schedule) => sum + schedule.held_back_descriptions.length,
      0,
    );
    const hasFailure = store.schedules.some((schedule) => schedule.state === "failed");
    banner.hidden = !heldCount && !hasFailure;
    banner.text = `A scheduled change ${hasFailure ? "failed" : `held back ${formatCount(heldCount, "safety-critical move")}`}. Review it.`;
  });
  pollSchedules();
  return banner;
}

/** @param {Schedule} schedule */
function createActions({ id, state, version, held_back, held_back_descriptions }) {
  const removeSchedule = () => postJson("/v1/schedules/cancel", { id }).then(loadSchedules);
  async function applyHeldBack() {
    if (await submitChange("Apply held-back moves", held_back, version ?? undefined)) await removeSchedule();
  }
  return createRow(
    held_back_descriptions.length > 0 && createButton("Apply held-back moves", applyHeldBack, "primary"),
    createButton(state === "pending" ? "Cancel" : "Dismiss", removeSchedule),
  );
}

/** @param {AbortSignal} signal */
export function createSchedulePanel(signal) {
  const list = createElement("div", {});
  function renderList() {
    const rows = store.schedules.map((schedule) => [
      createTime(schedule.at),
      createElement(
        "div",
        {},
        schedule.description,
        createElement("p", "error", schedule.error),
        ...schedule.held_back_descriptions.map((text) =>
          createElement("p", {}, createBadge("Held back", "warning"), ` ${text}`),
        ),
      ),
      schedule.actor,
      createBadge(schedule.state, STATE_KINDS[schedule.state]),
      canChange() && createActions(schedule),
    ]);
    list.replaceChildren(
      createTable(
        ["Time", "Change", "By", "State", ""],
        rows,
        isLoaded ? "Nothing is scheduled." : "Waiting for a control majority.",
      ),
    );
  }
  subscribeTo("schedules", renderList, signal);
  renderList();
  return createPanel("Scheduled changes", list);
}
