// Submits routing changes, and shows each one's progress until it is in effect.

import { ApiError, getJson, postJson } from "./api.js";
import { createBadge, createButton, createElement, createRow, formatClockTime, formatError } from "./dom.js";
import { showConfirmation } from "./forms.js";

const MAX_ENTRY_COUNT = 30;
const EFFECT_POLL_MS = 1000;
const MAX_NAME_COUNT = 12;
/** @type {Record<string, string>} */
const FAILURE_LABELS = { conflict: "Conflict", refused: "Refused", forbidden: "Not permitted" };

export const changeList = createElement("ol", { className: "changes", ariaLive: "polite" });

/** @typedef {(options: {key: string, confirmed: boolean}) => Promise<{version: number, is_empty?: boolean, skipped_users?: string[]}>} SendChange */
/** @typedef {(badge: HTMLElement, detail?: string, button?: HTMLElement) => void} ShowState */

/** @type {(names: string[], totalCount?: number) => string} */
const formatNames = (names, totalCount = names.length) =>
  names.slice(0, MAX_NAME_COUNT).join(", ") +
  (totalCount > MAX_NAME_COUNT ? ` and ${totalCount - MAX_NAME_COUNT} more` : "");

/**
 * The change is a conflict if one of its users has changed after `baseVersion`.
 * @type {(summary: string, operations: object[], baseVersion?: number) => Promise<boolean>}
 */
export const submitChange = (summary, operations, baseVersion) =>
  trackChange(summary, (options) =>
    postJson("/v1/changes", { ...options, operations, base_version: baseVersion }),
  );

/** @type {(version: number, summary: string) => Promise<boolean>} */
export const undoChange = (version, summary) =>
  trackChange(`Undo: ${summary}`, (options) => postJson(`/v1/changes/${version}/undo`, options));

/**
 * Resolves to true if the first attempt is acknowledged.
 * @param {string} summary
 * @param {SendChange} sendChange
 * @param {HTMLElement} [conflictButton] Offered after a conflict.
 */
export async function trackChange(summary, sendChange, conflictButton) {
  const time = createElement("time", "secondary", formatClockTime(Date.now()));
  const entry = createElement("li", {});
  changeList.prepend(entry);
  changeList.children[MAX_ENTRY_COUNT]?.remove();
  /** @type {ShowState} */
  const showState = (badge, detail, button) =>
    entry.replaceChildren(
      createElement("p", {}, time, summary),
      createRow(badge, button),
      createElement("p", "secondary", detail),
    );
  const options = { key: crypto.randomUUID(), confirmed: false };
  let mayHaveApplied = false;

  /** @returns {Promise<boolean>} */
  async function sendAttempt() {
    showState(createBadge("Sending"));
    try {
      const { version, is_empty, skipped_users } = await sendChange(options);
      if (skipped_users?.length) summary += `, except for ${formatNames(skipped_users)}`;
      // An empty change has another change's version, which must not be undone.
      if (is_empty) showState(createBadge("Nothing to change"));
      else
        followEffect(
          version,
          showState,
          createButton("Undo", () => undoChange(version, summary)),
        );
      return true;
    } catch (error) {
      const { code, committed } = error instanceof ApiError ? error : { code: "unknown", committed: false };
      const message = formatError(error);
      if (
        code === "confirmation_required" &&
        (await showConfirmation("Safety-critical channel in use", message, "Change anyway"))
      ) {
        options.confirmed = true;
        return sendAttempt();
      }
      mayHaveApplied = (mayHaveApplied || code === "unknown") && !committed;
      if (mayHaveApplied) {
        showState(
          createBadge("Outcome unknown", "warning"),
          `It may have applied; a retry applies it at most once. ${message}`,
          createButton("Retry", sendAttempt),
        );
      } else {
        showState(
          createBadge(FAILURE_LABELS[code] ?? "Not applied", "danger"),
          `Nothing was changed: ${message}`,
          code === "conflict" ? conflictButton : undefined,
        );
      }
      return false;
    }
  }
  return sendAttempt();
}

/**
 * @param {number} version
 * @param {ShowState} showState
 * @param {HTMLElement} undoButton
 */
async function followEffect(version, showState, undoButton) {
  const badge = createBadge("Acknowledged", "accent");
  showState(badge, `Version ${version}`, undoButton);
  while (badge.isConnected) {
    /** @type {{in_effect: boolean, lagging_headset_count: number, lagging_headsets: {user: string}[], unreachable_sites: string[]} | undefined} */
    const effect = await getJson(`/v1/changes/${version}/effect`, { wait_ms: EFFECT_POLL_MS }).catch(
      () => new Promise((resolve) => setTimeout(resolve, EFFECT_POLL_MS)),
    );
    if (!effect) continue;
    if (effect.in_effect)
      return showState(createBadge("In effect", "success"), `Version ${version}`, undoButton);
    const names = effect.lagging_headsets.map((headset) => headset.user);
    const sentences = [
      `Version ${version}.`,
      names.length && `Waiting for ${formatNames(names, effect.lagging_headset_count)}.`,
      effect.unreachable_sites.length && `Unreachable: ${effect.unreachable_sites.join(", ")}.`,
    ];
    showState(badge, sentences.filter(Boolean).join(" "), undoButton);
  }
}
