// Makes the people agree with an HR export.

import { canChange } from "../api.js";
import { trackChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createCheckbox,
  createElement,
  createField,
  createPanel,
  createRow,
  formatCount,
} from "../dom.js";
import { schedulePoller } from "../schedules.js";
import { createPagedTable, createUploadForm, describeOmissions } from "../uploads.js";

/** @typedef {{kind: string, name?: string, site?: string, owner?: string, is_online?: boolean}} Update */
/** @typedef {{row: number | null, user: string, number: string | null, updates: Update[]}} Change */
/** @typedef {import("../uploads.js").FilePreview & {changes: Change[], warnings: string[], confirmation_reasons: string[]}} Preview */

/** @type {Record<string, (update: Update) => [text: string, tone?: string]>} Those to review first lead. */
const UPDATES = {
  hold_back: () => ["Leaver, held back for a lift or an emergency", "warning"],
  remove: ({ is_online }) => [is_online ? "Leaver, online" : "Leaver", "danger"],
  defer_badge: ({ owner }) => [`${owner} still has the badge`, "warning"],
  remove_badge: () => ["Loses the badge", "warning"],
  rename: ({ name }) => [`Renamed to ${name}`],
  add: () => ["New user", "accent"],
  set_site: ({ site }) => [`Site ${site}`],
  set_badge: () => ["New badge"],
  set_number: () => ["Gets the number"],
};
const KINDS = Object.keys(UPDATES);

export function createPeoplePage() {
  const help = createElement(
    "p",
    "secondary",
    "An HR export with the columns Employee ID and Name, and optionally Terminal, Badge and Status. Someone who has an employee number and no row is a leaver.",
  );
  if (!canChange()) return [createPanel("Staff list", "A dispatcher or an admin can load the staff list.")];
  const statusProperties = { placeholder: "Separated by commas", size: 18 };
  const form = createUploadForm({
    previewPath: "/v1/users/sync/preview",
    fields: [
      createField("Other active statuses", "active", statusProperties),
      createField("Other leaver statuses", "leaver", statusProperties),
      createCheckbox("Keep people who are not in the file", "partial"),
    ],
    buildQuery: ({ active, leaver, partial }) => ({
      active_statuses: active,
      leaver_statuses: leaver,
      partial: !!partial,
    }),
    describePreview,
  });
  return [createPanel("Staff list", help, ...form)];
}

/**
 * @param {Preview} preview
 * @param {import("../uploads.js").Upload} upload
 */
function describePreview(preview, { fileName, sendFile, closePreview }) {
  const { version, row_count, changes, confirmation_reasons } = preview;
  async function applyChanges() {
    closePreview();
    const description = { summary: `Sync people with ${fileName}`, names: changes.map(({ user }) => user) };
    await trackChange(description, async (options) => {
      const answer = await sendFile("/v1/users/sync", { ...options, base_version: version });
      return { ...answer, skipped_users: answer.held_back_users };
    });
    await schedulePoller.refreshData();
  }
  const applyButton = createButton("Apply now", applyChanges, "primary");
  applyButton.disabled = changes.length === 0;
  /** @type {(change: Change) => number} */
  const getRank = ({ updates }) => Math.min(...updates.map(({ kind }) => KINDS.indexOf(kind)));
  const ranked = changes.map((change) => ({ change, rank: getRank(change) }));
  const leaverCount = ranked.filter(({ rank }) => rank <= KINDS.indexOf("remove")).length;
  return [
    createElement(
      "h3",
      {},
      `${formatCount(changes.length, "change")} from ${formatCount(row_count, "row")}, with ${formatCount(leaverCount, "leaver")}`,
    ),
    ...confirmation_reasons.map((reason) =>
      createElement("p", "banner danger", `Check the file: ${reason}.`),
    ),
    ...preview.warnings.map((warning) => createElement("p", "banner warning", warning)),
    ...describeOmissions(preview),
    createRow(applyButton),
    createPagedTable(
      ["Row", "User", "Number", "Change"],
      ranked.toSorted((left, right) => left.rank - right.rank),
      ({ change: { row, user, number, updates } }) => [
        String(row ?? "None"),
        user,
        number,
        createRow(...updates.map((update) => createBadge(...UPDATES[update.kind](update)))),
      ],
      "The file matches the current people.",
    ),
  ];
}
