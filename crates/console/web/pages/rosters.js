// Roster preview, application and export, and scheduled changes.

import { ApiError, canChange, postJson } from "../api.js";
import { confirmChange, trackChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createCheckbox,
  createElement,
  createField,
  createPanel,
  createRow,
  formatCount,
  formatError,
  formatTime,
  TIME_ZONE,
} from "../dom.js";
import { downloadFile } from "../downloads.js";
import { createNameList, requireConfirmation, showDialog } from "../forms.js";
import { createSchedulePanel, schedulePoller } from "../schedules.js";
import { createPagedTable, createUploadForm, describeOmissions } from "../uploads.js";

/** @typedef {{channel: string, listen_only: boolean}} Assignment */
/** @typedef {{user: string, before: Assignment[], after: Assignment[], needs_confirmation: boolean}} Departure */
/** @typedef {Departure & {row?: number, is_new?: boolean, number?: string, mismatched_name?: string, similar_user?: string, site?: string | null}} Change */
/** @typedef {import("../uploads.js").FilePreview & {new_channels: string[], changes: Change[], departures?: Departure[], kept_users?: string[]}} Preview */

/** @param {AbortSignal} signal */
export function createRosterPage(signal) {
  const buttons = ["xlsx", "csv"].map((format) =>
    createButton(`Export ${format.toUpperCase()}`, () =>
      downloadFile(`/v1/rosters/export?format=${format}`, `roster.${format}`),
    ),
  );
  const exportPanel = createPanel(
    "Current roster",
    createElement("p", "secondary", "An export can be edited and imported again."),
    createRow(...buttons),
  );
  return [createSchedulePanel(signal), ...(canChange() ? [createImportPanel()] : []), exportPanel];
}

function createImportPanel() {
  const form = createUploadForm({
    previewPath: "/v1/rosters/preview",
    fields: [
      createCheckbox("End the previous shift", "replace"),
      createCheckbox("Create unknown users", "users"),
      createCheckbox("Create unknown channels", "channels"),
      createCheckbox("New talk channels are safety-critical", "critical"),
    ],
    buildQuery: ({ replace, users, channels, critical }) => ({
      create_users: !!users,
      create_channels: !!channels,
      ...(replace && { replace: true }),
      ...(critical && { safety_critical: true }),
    }),
    describePreview: (preview, upload) => describeChanges(preview, createActions(preview, upload)),
  });
  const help =
    "One row per user, with the columns Name and Channel, and optionally Site and Listen. Users who are not in the file keep their channels, unless you end the previous shift: they then leave the channels that the file names, except priority and evacuation channels.";
  return createPanel("Import", createElement("p", "secondary", help), ...form);
}

/**
 * @param {Preview} preview
 * @param {import("../uploads.js").Upload} upload
 */
function createActions(preview, { fileName, sendFile, closePreview }) {
  const { version, changes, departures = [] } = preview;
  const names = [...changes, ...departures].map(({ user }) => user);
  /** @param {boolean} skipsConflicts */
  function applyRoster(skipsConflicts) {
    closePreview();
    const skipButton = createButton("Apply other rows", () => {
      skipButton.remove();
      applyRoster(true);
    });
    const query = { base_version: version, skip_conflicts: skipsConflicts };
    trackChange(
      { summary: `Apply roster ${fileName}`, names },
      (options) => sendFile("/v1/rosters/apply", { ...options, ...query }),
      skipButton,
    );
  }
  const applyButton = createButton("Apply now", () => applyRoster(false), "primary");
  const scheduleButton = createButton("Schedule", () =>
    showScheduleDialog(fileName, preview, (query) =>
      sendFile("/v1/rosters/schedule", {
        ...query,
        base_version: version,
        time_zone: TIME_ZONE,
        file_name: fileName,
      }),
    ).then((isScheduled) => isScheduled && closePreview()),
  );
  applyButton.disabled = names.length === 0;
  return createRow(applyButton, scheduleButton);
}

/**
 * @param {string} fileName
 * @param {Preview} preview
 * @param {(query: import("../api.js").Query) => Promise<{id: string}>} sendSchedule
 */
function showScheduleDialog(fileName, { row_count, changes }, sendSchedule) {
  /** @type {{key: string, at: string, confirmed: boolean} | undefined} A request whose outcome is unknown. */
  let unresolved;
  /** Repeating the request settles its outcome, and returns the id to cancel. */
  async function cancelUnresolved() {
    const schedule = await sendSchedule({ ...unresolved }).catch((error) => {
      if (!error.committed && !["invalid", "conflict", "confirmation_required"].includes(error.code))
        throw error;
    });
    if (schedule) await postJson("/v1/schedules/cancel", { id: schedule.id });
    unresolved = undefined;
  }
  /** @type {(at: string, confirmed?: boolean) => Promise<void>} */
  async function submitSchedule(at, confirmed = false) {
    if (unresolved && unresolved.at !== at) await cancelUnresolved();
    const request = {
      key: unresolved?.key ?? crypto.randomUUID(),
      at,
      confirmed: confirmed || !!unresolved?.confirmed,
    };
    try {
      await sendSchedule(request);
    } catch (error) {
      const { code, committed } = error instanceof ApiError ? error : { code: "unknown", committed: false };
      if (code === "confirmation_required") {
        await requireConfirmation(confirmChange(formatError(error)));
        return submitSchedule(at, true);
      }
      if (committed) unresolved = undefined;
      if (code !== "unknown") throw error;
      unresolved = request;
      throw new Error(
        `${formatError(error)} It may be scheduled for ${formatTime(at)}. Submit again; another time replaces that one.`,
      );
    }
  }
  const field = createField(`Apply at (${TIME_ZONE})`, "at", {
    type: "datetime-local",
    step: "1",
    required: true,
  });
  const unchangedCount = row_count - changes.length;
  const notes = [
    createElement(
      "p",
      {},
      "Each listed user then gets the channels of their row. That reverts any move made until then.",
    ),
    unchangedCount > 0 &&
      createElement(
        "p",
        "banner warning",
        `This includes ${formatCount(unchangedCount, "row")} that the preview does not show, with no change at present. Delete the rows of those whose later moves must stay.`,
      ),
  ];
  return showDialog(`Schedule ${fileName}`, [field, ...notes], "Schedule roster", async ({ at }) => {
    await submitSchedule(at);
    await schedulePoller.refreshData();
  });
}

/** @type {(assignments: Assignment[]) => string} */
const formatAssignments = (assignments) =>
  assignments.map(({ channel, listen_only }) => channel + (listen_only ? " (listens)" : "")).join(", ") ||
  "No channel";

/**
 * @param {Preview} preview
 * @param {HTMLElement} buttons
 */
function describeChanges(preview, buttons) {
  const { row_count, changes, new_channels, departures = [], kept_users } = preview;
  const sorted = /** @type {Change[]} */ ([...changes, ...departures]).toSorted(
    (left, right) =>
      Number(!!right.mismatched_name) - Number(!!left.mismatched_name) ||
      Number(!!right.similar_user) - Number(!!left.similar_user) ||
      Number(right.needs_confirmation) - Number(left.needs_confirmation),
  );
  /** @param {Change} change */
  const createCells = (change) => [
    String(change.row ?? "None"),
    change.user,
    formatAssignments(change.before),
    formatAssignments(change.after),
    createRow(
      change.mismatched_name && createBadge(`The row names ${change.mismatched_name}`, "danger"),
      change.is_new && createBadge("New user", "accent"),
      change.similar_user && createBadge(`Resembles ${change.similar_user}`, "warning"),
      change.number && createBadge(`Number ${change.number}`),
      change.site && createBadge(change.site),
      !change.row && createBadge("Previous shift"),
      change.needs_confirmation && createBadge("Safety-critical channel in use", "warning"),
    ),
  ];
  // A row with another name is listed even if it changes nothing.
  const changeCount = changes.filter(
    ({ is_new, number, site, before, after }) =>
      is_new ||
      number ||
      site ||
      before.length !== after.length ||
      before.some(
        (old) => !after.some((own) => own.channel === old.channel && own.listen_only === old.listen_only),
      ),
  ).length;
  return [
    createElement("h3", {}, `${formatCount(changeCount, "change")} in ${formatCount(row_count, "row")}`),
    createElement(
      "p",
      {},
      departures.length > 0 && `The shift ends for ${formatCount(departures.length, "user")} with no row.`,
    ),
    createElement(
      "div",
      {},
      kept_users && createNameList(kept_users, "These stay, because they are outside your sites: "),
    ),
    createElement(
      "div",
      {},
      new_channels.length > 0 && createNameList(new_channels, "New channels: ", undefined, "channel"),
    ),
    ...describeOmissions(preview),
    buttons,
    createPagedTable(
      ["Row", "User", "Before", "After", ""],
      sorted,
      createCells,
      "The roster matches the current routes.",
    ),
  ];
}
