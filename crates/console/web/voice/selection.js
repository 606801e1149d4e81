// Gives the talk button to a channel as soon as the headset has its speak right.

import { linkParameters } from "../api.js";
import { showToast } from "../dom.js";
import { publishVoiceUpdate, sendCommand, subscribeToVoice, voice } from "./client.js";

/** A speak right that arrives later than this no longer takes the talk button. */
const SELECTION_TIMEOUT_MS = 5000;
/** For this long after a request, its timeout restarts while no relay answers. */
const LINK_TIMEOUT_MS = 30_000;

/** @typedef {(channel: import("./client.js").ChannelStatus) => boolean} ChannelFilter */

/** @type {{command: string, isTarget: ChannelFilter, requestedAt: number, expiresAt: number} | undefined} */
let pendingSelection;

/** @type {(command: string, isTarget: ChannelFilter) => void} */
export const requestSelection = (command, isTarget) => {
  cancelSelection();
  const requestedAt = performance.now();
  pendingSelection = { command, isTarget, requestedAt, expiresAt: requestedAt + SELECTION_TIMEOUT_MS };
  publishVoiceUpdate();
};

/** @param {string} userName The sender of an emergency. */
export function requestAnswer(userName) {
  requestSelection(`answer-emergency ${userName}`, ({ emergency_of }) => emergency_of === userName);
  // Starting voice may move the page to another control node.
  if (pendingSelection) linkParameters.answer = userName;
}

export function cancelSelection() {
  pendingSelection = undefined;
  delete linkParameters.answer;
}

/** Meanwhile, a press would go to the previous channel. */
export const isSelectionPending = () => performance.now() <= (pendingSelection?.expiresAt ?? -Infinity);

function applyPendingSelection() {
  if (!pendingSelection) return;
  if (!isSelectionPending()) {
    cancelSelection();
    return showToast("Your talk button did not change. Check its target, and try again.");
  }
  const [status, now] = [voice.client?.status, performance.now()];
  if (voice.isOn && !status?.is_link_up && now - pendingSelection.requestedAt < LINK_TIMEOUT_MS)
    pendingSelection.expiresAt = now + SELECTION_TIMEOUT_MS;
  if (!status?.channels.find(pendingSelection.isTarget)?.can_speak) return;
  sendCommand(pendingSelection.command);
  cancelSelection();
}

subscribeToVoice(applyPendingSelection);
