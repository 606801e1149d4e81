// Roster preview, application and export, and scheduled changes.

import { ApiError, appendQuery, canChange, postJson, REQUEST_TIMEOUT_MS, sendRequest } from "../api.js";
import { confirmChange, trackChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createCheckbox,
  createElement,
  createField,
  createPanel,
  createRow,
  createTable,
  formatCount,
  formatError,
  formatTime,
  TIME_ZONE,
} from "../dom.js";
import { downloadFile } from "../downloads.js";
import { Cancellation, createForm, requireConfirmation, showDialog } from "../forms.js";
import { createSchedulePanel, schedulePoller } from "../schedules.js";

/** @typedef {{channel: string, listen_only: boolean}} Assignment */
/**
 * @typedef {object} Preview
 * @property {number} version
 * @property {number} row_count
 * @property {string[]} new_channels
 * @property {string[]} ignored_columns
 * @property {string[]} hidden_columns
 * @property {number} hidden_row_count
 * @property {{row: number, user: string, is_new: boolean, number?: string, mismatched_name?: string, similar_user?: string, site: string | null, before: Assignment[], after: Assignment[], needs_confirmation: boolean}[]} changes
 * @property {number} issue_count
 * @property {{row: number, message: string, suggestion: string | null}[]} issues
 */

const ROW_PAGE_SIZE = 200;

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
  const result = createElement("div", "stack");
  const fields = [
    createField("CSV or XLSX file", "file", { type: "file", required: true, accept: ".csv,.tsv,.txt,.xlsx" }),
    createField("Worksheet", "sheet", { placeholder: "If there are several", size: 15 }),
    createCheckbox("Create unknown users", "users"),
    createCheckbox("Create unknown channels", "channels"),
  ];
  let controller = new AbortController();
  /** Also discards a preview that is in progress. */
  function discardPreview() {
    controller.abort();
    controller = new AbortController();
    result.replaceChildren();
  }
  const form = createForm(fields, "Preview", async ({ sheet, users, channels }, data) => {
    discardPreview();
    const { signal } = controller;
    const file = /** @type {File} */ (data.get("file"));
    // Read once, so that the previewed bytes are the ones applied.
    const body = await file.arrayBuffer().catch(() => {
      throw new Error(`${file.name} has changed since you chose it. Choose it again.`);
    });
    /** @type {(action: string, query?: import("../api.js").Query, options?: RequestInit) => Promise<any>} */
    const sendRoster = async (action, query, options) => {
      const path = appendQuery(`/v1/rosters/${action}`, {
        sheet,
        create_users: !!users,
        create_channels: !!channels,
        ...query,
      });
      return (await sendRequest(path, { method: "POST", body, ...options })).json();
    };
    /** @type {Preview} */
    const preview = await sendRoster(
      "preview",
      {},
      { signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) },
    ).finally(() => {
      if (signal.aborted) throw new Cancellation();
    });
    /** @param {boolean} skipsConflicts */
    function applyRoster(skipsConflicts) {
      result.replaceChildren();
      const skipButton = createButton("Apply other rows", () => {
        skipButton.remove();
        applyRoster(true);
      });
      const query = { base_version: preview.version, skip_conflicts: skipsConflicts };
      trackChange(
        { summary: `Apply roster ${file.name}`, names: preview.changes.map((change) => change.user) },
        (options) => sendRoster("apply", { ...options, ...query }),
        skipButton,
      );
    }
    const applyButton = createButton("Apply now", () => applyRoster(false), "primary");
    const scheduleButton = createButton("Schedule", () =>
      showScheduleDialog(file.name, preview, (query) =>
        sendRoster("schedule", {
          ...query,
          base_version: preview.version,
          time_zone: TIME_ZONE,
          file_name: file.name,
        }),
      ).then((isScheduled) => isScheduled && result.replaceChildren()),
    );
    applyButton.disabled = preview.changes.length === 0;
    result.replaceChildren(
      ...(preview.issue_count
        ? describeIssues(preview)
        : describeChanges(preview, createRow(applyButton, scheduleButton))),
    );
  });
  form.oninput = discardPreview;
  // Otherwise a browser keeps its old copy when the same path is chosen again.
  fields[0].onclick = ({ target }) => {
    if (target instanceof HTMLInputElement) target.value = "";
    discardPreview();
  };
  const help =
    "One row per user, with the columns Name and Channel, and optionally Site and Listen. Users who are not in the file keep their channels.";
  return createPanel("Import", createElement("p", "secondary", help), form, result);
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

/** @param {Preview} preview */
function describeIssues({ issue_count, issues }) {
  return [
    createElement(
      "p",
      "banner danger",
      `${formatCount(issue_count, "error")}${issues.length < issue_count ? `; the first ${issues.length} are listed` : ""}. Nothing was applied; correct the file, choose it again, and preview it.`,
    ),
    createTable(
      ["Row", "Error", "Suggestion"],
      issues.map(({ row, message, suggestion }) => [String(row), message, suggestion]),
      "",
    ),
  ];
}

/** @type {(assignments: Assignment[]) => string} */
const formatAssignments = (assignments) =>
  assignments.map(({ channel, listen_only }) => channel + (listen_only ? " (listens)" : "")).join(", ") ||
  "No channel";

/**
 * @param {Preview} preview
 * @param {HTMLElement} buttons
 */
function describeChanges(
  { row_count, changes, new_channels, ignored_columns, hidden_columns, hidden_row_count },
  buttons,
) {
  const sorted = changes.toSorted(
    (left, right) =>
      Number(!!right.mismatched_name) - Number(!!left.mismatched_name) ||
      Number(!!right.similar_user) - Number(!!left.similar_user) ||
      Number(right.needs_confirmation) - Number(left.needs_confirmation),
  );
  const table = createElement("div", "stack");
  /** @param {number} count */
  function renderRows(count) {
    const rows = sorted
      .slice(0, count)
      .map(
        ({
          row,
          user,
          is_new,
          number,
          mismatched_name,
          similar_user,
          site,
          before,
          after,
          needs_confirmation,
        }) => [
          String(row),
          user,
          formatAssignments(before),
          formatAssignments(after),
          createRow(
            mismatched_name && createBadge(`The row names ${mismatched_name}`, "danger"),
            is_new && createBadge("New user", "accent"),
            similar_user && createBadge(`Resembles ${similar_user}`, "warning"),
            number && createBadge(`Number ${number}`),
            site && createBadge(site),
            needs_confirmation && createBadge("Safety-critical channel in use", "warning"),
          ),
        ],
      );
    table.replaceChildren(
      createTable(["Row", "User", "Before", "After", ""], rows, "The roster matches the current routes."),
      createRow(count < sorted.length && createButton("Show more", () => renderRows(count + ROW_PAGE_SIZE))),
    );
  }
  renderRows(ROW_PAGE_SIZE);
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
    createElement("p", {}, new_channels.length > 0 && `New channels: ${new_channels.join(", ")}`),
    createElement(
      "p",
      "secondary",
      ignored_columns.length > 0 && `Ignored columns: ${ignored_columns.join(", ")}`,
    ),
    createElement(
      "p",
      "banner warning",
      hidden_columns.length > 0 && `Hidden columns are ignored: ${hidden_columns.join(", ")}`,
    ),
    createElement(
      "p",
      "banner warning",
      hidden_row_count > 0 &&
        `This includes ${formatCount(hidden_row_count, "row")} that the file hides or filters out.`,
    ),
    buttons,
    table,
  ];
}
