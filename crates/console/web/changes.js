// Submits routing changes, and shows each one's progress until it is in effect.

import { ApiError, getJson, linkParameters, postJson, session, takeLinkParameter } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createRow,
  formatShortTime,
  formatCount,
  formatError,
  hideFailureToast,
  isInView,
  showFailureToast,
  showToast,
} from "./dom.js";
import { downloadList } from "./downloads.js";
import { Cancellation, createNameList, replaceDialogs, showConfirmation, showDialog } from "./forms.js";
import { createValueRow, LiveList } from "./live_list.js";
import { store, subscribeTo } from "./store.js";

const MAX_ENTRY_COUNT = 30;
/** Browsers refuse a URL of over 1 MB. */
const MAX_LINK_LENGTH = 500_000;
const EFFECT_POLL_MS = 1000;
const MIN_UNDO_CHECK_DELAY_MS = 250;
/** A preview replays the audit log, so the next waits for this multiple of its duration. */
const UNDO_CHECK_DELAY_FACTOR = 20;
/** @type {Record<string, string>} */
const FAILURE_STATES = { conflict: "Conflict", refused: "Refused", forbidden: "Not permitted" };
/** @type {Record<string, string>} Every other state is a failure. */
const STATE_TONES = {
  Sending: "",
  "Nothing to change": "",
  Acknowledged: "accent",
  "In effect": "success",
  "Outcome unknown": "warning",
};

/**
 * @typedef {object} ChangeDescription
 * @property {string} summary
 * @property {string[]} [names] The affected users, if `summary` only counts them.
 * @property {string[]} [remainingNames] The members of a moved crew who stay behind.
 * @property {boolean} [isPermanent] It cannot be undone.
 * @property {number} [revertedVersion] The version that it undoes.
 * @property {{path: string, body: object}} [request] Absent for a roster or a badge, which is not stored.
 */
/**
 * @typedef {object} Progress
 * @property {string} key
 * @property {boolean} confirmed
 * @property {number} time
 * @property {string} state
 * @property {string} [detail]
 * @property {number} [version]
 * @property {number} [lineage]
 * @property {number} [checkedVersion] The version at the last preview of its undo.
 * @property {string[]} [skippedNames]
 * @property {string[]} [laggingNames]
 */
/** @typedef {ChangeDescription & Progress} Entry */
/** @typedef {(options: {key: string, confirmed?: boolean}) => Promise<any>} SendChange */
/** @typedef {{isAcknowledged: boolean, rejection?: ApiError | Cancellation}} Outcome No rejection follows an unknown outcome. */

/** @type {Entry[]} Newest first. */
let entries = [];
/** @type {WeakMap<Entry, {sendChange?: SendChange, conflictButton?: HTMLElement}>} What a reload loses. */
const callbacks = new WeakMap();
/** @type {WeakMap<Entry, HTMLElement>} */
const stateBadges = new WeakMap();
const getStorageKey = () => `quayvox-changes-1:${session.name}`;

/** Returns the JSON of as many entries as fit a link. Those that are in effect are omitted first. */
function serializeForLink() {
  const kept = [...entries];
  while (String(new URLSearchParams({ changes: JSON.stringify(kept) })).length > MAX_LINK_LENGTH)
    kept.splice(
      kept.findLastIndex(({ state }) => state === "In effect"),
      1,
    );
  return JSON.stringify(kept);
}

const list = new LiveList(createElement("ol", { className: "changes", ariaLive: "polite" }), {
  getKey: ({ entry }) => entry.key,
  createRow: () => createValueRow(createElement("li", {}), createEntryContent),
});

/** @type {(entry: Entry) => boolean} */
const isUndone = ({ version }) =>
  entries.some((other) => other.revertedVersion === version && other.state in STATE_TONES);

/** @type {(entry: Entry) => boolean} */
const canUndo = (entry) =>
  entry.version !== undefined &&
  (!store.status || entry.lineage === store.status.lineage) &&
  !entry.isPermanent &&
  !isUndone(entry);

/** @type {(entry: Entry) => SendChange | undefined} */
const findSender = (entry) => {
  const { request } = entry;
  return request
    ? (options) => postJson(request.path, { ...request.body, ...options })
    : callbacks.get(entry)?.sendChange;
};

/** @param {{entry: Entry, isUndoable: boolean}} item */
function createEntryContent({ entry, isUndoable }) {
  const { summary, names, time, state, detail, version, skippedNames, laggingNames } = entry;
  const badge = createBadge(state, STATE_TONES[state] ?? "danger");
  stateBadges.set(entry, badge);
  return [
    createElement("p", {}, createElement("time", "secondary", formatShortTime(time)), summary),
    names && createNameList(names),
    createRow(
      badge,
      version !== undefined && createElement("span", "secondary", `Version ${version}`),
      isUndoable && createButton("Undo", () => undoEntry(entry)),
      state === "Outcome unknown" && findSender(entry) && createButton("Retry", () => sendAttempt(entry)),
      state === "Conflict" && callbacks.get(entry)?.conflictButton,
    ),
    entry.remainingNames && createNameList(entry.remainingNames, "Not moved: "),
    skippedNames && createNameList(skippedNames, "Applied except for "),
    laggingNames && createNameList(laggingNames, "Waiting for "),
    createElement("p", "secondary", detail),
  ];
}

const renderList = () => list.renderItems(entries.map((entry) => ({ entry, isUndoable: canUndo(entry) })));

function renderEntries() {
  renderList();
  try {
    sessionStorage.setItem(getStorageKey(), JSON.stringify(entries));
  } catch (error) {
    console.warn("the list of changes exceeds the storage quota:", error);
    sessionStorage.removeItem(getStorageKey());
  }
}

/**
 * Shows the new state of `entry` as a toast, unless its row shows it: on a phone, or in a scrolled pane.
 * @param {Entry} entry
 */
function announceState(entry) {
  const { state, summary, detail = "" } = entry;
  const [badge, pane] = [stateBadges.get(entry), list.element.closest("section")];
  if (state === "Sending" || !pane?.isConnected || (badge && isInView(badge, pane))) return;
  const isFailure = !(state in STATE_TONES) || state === "Outcome unknown";
  if (isFailure) showFailureToast(`${state}: ${summary}. ${detail}`);
  else showToast(`${state}: ${summary}`);
}

/** @type {(entry: Entry, progress: Partial<Progress>) => void} */
const updateEntry = (entry, progress) => {
  const previousState = entry.state;
  Object.assign(entry, { detail: undefined, laggingNames: undefined }, progress);
  renderEntries();
  if (entry.state !== previousState) announceState(entry);
};

/** Restores this tab's changes from before a reload. */
export function createChangePane() {
  entries = JSON.parse(takeLinkParameter("changes") ?? sessionStorage.getItem(getStorageKey()) ?? "[]");
  Object.defineProperty(linkParameters, "changes", {
    get: serializeForLink,
    enumerable: true,
    configurable: true,
  });
  for (const entry of entries) {
    const detail = "The page was reloaded before the answer came. The audit log shows whether it applied.";
    if (entry.state === "Sending") updateEntry(entry, { state: "Outcome unknown", detail });
    if (entry.state === "Acknowledged") followEffect(entry);
  }
  renderEntries();
  // A new lineage ends every undo.
  subscribeTo("status", renderList);
  subscribeTo("routes", withdrawConflictingUndos);
  const heading = createElement("div", "pane-heading", createElement("h2", {}, "Your changes"));
  return createElement(
    "section",
    { className: "history", ariaLabel: "Your changes" },
    heading,
    downloadList,
    list.element,
  );
}

/**
 * It is a conflict if a user or channel that it alters has changed after `baseVersion`.
 * @type {(description: ChangeDescription, operations: object[], baseVersion: number, badges?: object[]) => Promise<Outcome>}
 */
export const submitChange = (description, operations, baseVersion, badges = []) => {
  const [path, body] = ["/v1/changes", { operations, base_version: baseVersion }];
  // Undoing an addition removes the user with the badge. No undo restores a previous badge.
  const isPermanent = !operations.some((operation) => "op" in operation && operation.op === "add_user");
  // `request` is written to session storage, where a badge must not be.
  return badges.length
    ? trackChange({ ...description, isPermanent }, (options) =>
        postJson(path, { ...body, badges, ...options }),
      )
    : trackChange({ ...description, request: { path, body } });
};

/**
 * A duplicate badge has the code `conflict` too, although the dialog's values are current.
 * @type {(error: Error) => boolean}
 */
const isVersionConflict = (error) =>
  error instanceof ApiError &&
  error.code === "conflict" &&
  !/the badge for ".*" already belongs to "/.test(error.message);

/**
 * Returns a function that submits a dialog's change, and throws if that is rejected, so that the dialog
 * stays open. Only a new dialog, which shows the current values, gets a newer `baseVersion`.
 * @param {number} baseVersion
 * @param {() => unknown} [reopenDialog] Called after a conflict. It opens nothing if the subject is gone.
 * @returns {(description: ChangeDescription, operations: object[], badges?: object[]) => Promise<void>}
 */
export const createDialogSubmitter =
  (baseVersion, reopenDialog) => async (description, operations, badges) => {
    const { rejection } = await submitChange(description, operations, baseVersion, badges);
    if (!rejection) return;
    // The dialog shows it.
    hideFailureToast();
    if (isVersionConflict(rejection) && reopenDialog) {
      const cause = `${formatError(rejection)}. Nothing was saved`;
      const text = `${cause}. These are the current values, with your edits where they do not clash.`;
      if (!(await replaceDialogs(reopenDialog, text)))
        showFailureToast(`Conflict: ${description.summary}. ${cause}.`);
    }
    throw rejection;
  };

/**
 * An addition overwrites nothing, so it needs no version from when its dialog opened.
 * @type {ReturnType<typeof createDialogSubmitter>}
 */
export const submitAddition = (...parameters) => createDialogSubmitter(store.version)(...parameters);

/** @param {string} message Of a `confirmation_required` error. */
export function confirmChange(message) {
  const title = /safety-critical/i.test(message) ? "Safety-critical channel in use" : "Confirm this change";
  return showConfirmation(title, message, "Change anyway");
}

/** @type {(change: {version?: number, lineage?: number, summary: string, names?: string[]}) => Promise<Outcome>} */
export const undoChange = async ({ version, lineage, summary, names }) => {
  // A recovery may reuse versions.
  if (store.status && lineage !== store.status.lineage)
    throw new Error("The cluster was recovered after this change, so it cannot be undone.");
  const request = { path: `/v1/changes/${version}/undo`, body: {} };
  return trackChange({ summary: `Undo: ${summary}`, names, revertedVersion: version, request });
};

/** @type {(entry: Entry) => Promise<unknown>} */
const undoEntry = async (entry) => canUndo(entry) && undoChange(entry);

/** Offers to undo the newest change that is not itself an undo. */
export async function confirmLastUndo() {
  const entry = entries.find((candidate) => canUndo(candidate) && !candidate.revertedVersion);
  if (!entry) return;
  const text = createElement("p", {}, `${entry.summary}, at ${formatShortTime(entry.time)}`);
  const isConfirmed = showDialog(
    "Undo your last change",
    [text, entry.names && createNameList(entry.names)],
    "Undo",
    () => {},
  );
  text
    .closest("form")
    ?.querySelector(/** @type {"button"} */ ("button.primary"))
    ?.focus();
  if (await isConfirmed) await undoEntry(entry);
}

/**
 * Resolves to the outcome of the first attempt.
 * @param {ChangeDescription} description
 * @param {SendChange} [sendChange] For a description with no `request`.
 * @param {HTMLElement} [conflictButton] Offered after a conflict.
 */
export function trackChange(description, sendChange, conflictButton) {
  const entry = { ...description, key: crypto.randomUUID(), confirmed: false, time: Date.now(), state: "" };
  callbacks.set(entry, { sendChange, conflictButton });
  entries = [entry, ...entries].slice(0, MAX_ENTRY_COUNT);
  return sendAttempt(entry);
}

/**
 * @param {Entry} entry
 * @returns {Promise<Outcome>}
 */
async function sendAttempt(entry, mayHaveApplied = entry.state === "Outcome unknown") {
  const { key, confirmed } = entry;
  updateEntry(entry, { state: "Sending" });
  try {
    const sendChange = /** @type {SendChange} */ (findSender(entry));
    const { version, lineage, is_empty, skipped_users, hidden_row_count } = await sendChange({
      key,
      ...(confirmed && { confirmed }),
    });
    if (hidden_row_count) entry.summary += `, with ${formatCount(hidden_row_count, "hidden row")}`;
    // An empty change has another change's version, which must not be undone.
    const progress = is_empty ? { state: "Nothing to change" } : { state: "Acknowledged", version, lineage };
    updateEntry(entry, { ...progress, skippedNames: skipped_users });
    if (!is_empty) {
      followEffect(entry);
      withdrawFailingUndos(entry);
      withdrawConflictingUndos();
    }
    return { isAcknowledged: true };
  } catch (cause) {
    const message = formatError(cause);
    const error = cause instanceof ApiError ? cause : new ApiError({ code: "unknown", message });
    const needsConfirmation = error.code === "confirmation_required";
    if (needsConfirmation && (await confirmChange(message))) {
      entry.confirmed = true;
      return sendAttempt(entry, mayHaveApplied);
    }
    if ((mayHaveApplied || error.code === "unknown") && !error.committed) {
      const detail = `It may have applied; a retry applies it at most once. ${message}`;
      updateEntry(entry, { state: "Outcome unknown", detail });
      return { isAcknowledged: false };
    }
    updateEntry(entry, {
      state: FAILURE_STATES[error.code] ?? "Not applied",
      detail: `Nothing was changed. ${message}`,
    });
    return { isAcknowledged: false, rejection: needsConfirmation ? new Cancellation() : error };
  }
}

/**
 * Removes Undo from `entry` if it has no inverse.
 * @param {Entry} entry
 */
async function withdrawFailingUndos(entry) {
  const version = entry.version ?? 0;
  const query = { after: version - 1, before: version + 1, max_operation_count: 1, stale: true };
  const page = await getJson("/v1/changes", query).catch(() => undefined);
  entry.isPermanent ||= page?.records[0]?.undoable === false;
  renderEntries();
}

/** @type {(entry: Entry) => number} */
const getCheckedVersion = (entry) => entry.checkedVersion ?? entry.version ?? 0;
let isCheckingUndos = false;

/** Removes Undo from each entry that a later change conflicts with. */
async function withdrawConflictingUndos() {
  if (isCheckingUndos) return;
  const unchecked = entries.filter((entry) => canUndo(entry) && getCheckedVersion(entry) < store.version);
  if (!unchecked.length) return;
  isCheckingUndos = true;
  for (const entry of unchecked) {
    const startTime = performance.now();
    entry.checkedVersion = store.version;
    await getJson(`/v1/changes/${entry.version}/undo`).catch((error) => {
      entry.isPermanent ||= error.code === "conflict";
      renderEntries();
    });
    const delayMs = (performance.now() - startTime) * UNDO_CHECK_DELAY_FACTOR;
    await new Promise((resolve) => setTimeout(resolve, Math.max(MIN_UNDO_CHECK_DELAY_MS, delayMs)));
  }
  isCheckingUndos = false;
  withdrawConflictingUndos();
}

/**
 * @typedef {object} Effect
 * @property {boolean} in_effect
 * @property {number} lagging_headset_count
 * @property {{user: string, last_seen: {time: string, site: string} | null}[]} lagging_headsets
 * @property {string[]} lagging_relays
 * @property {string[]} unreachable_sites
 */

/** @type {(headset: Effect["lagging_headsets"][number]) => string} */
const describeLaggingHeadset = ({ user, last_seen }) =>
  `${user} (${last_seen ? `last seen ${formatShortTime(Date.parse(last_seen.time))} at ${last_seen.site}` : "not seen"})`;

/** @param {Entry} entry */
async function followEffect(entry) {
  while (entries.includes(entry)) {
    /** @type {Effect | undefined} */
    const effect = await getJson(`/v1/changes/${entry.version}/effect`, { wait_ms: EFFECT_POLL_MS }).catch(
      () => new Promise((resolve) => setTimeout(resolve, EFFECT_POLL_MS)),
    );
    if (!effect) continue;
    if (effect.in_effect) return updateEntry(entry, { state: "In effect" });
    const laggingNames = effect.lagging_headsets.map(describeLaggingHeadset);
    const sentences = [
      effect.lagging_headset_count > laggingNames.length &&
        `${effect.lagging_headset_count} headsets lag in all.`,
      effect.lagging_relays.length && `Not confirmed by ${effect.lagging_relays.join(", ")}.`,
      effect.unreachable_sites.length && `Unreachable: ${effect.unreachable_sites.join(", ")}.`,
    ];
    updateEntry(entry, { laggingNames, detail: sentences.filter(Boolean).join(" ") });
  }
}
