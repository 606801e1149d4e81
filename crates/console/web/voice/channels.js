// The channels that this page hears: who talks, the volume, and which one the talk button uses.

import { ChannelPicker } from "../board/channel_picker.js";
import { trackChange } from "../changes.js";
import { createButton, createElement, setText } from "../dom.js";
import { showDialog } from "../forms.js";
import { LiveList } from "../live_list.js";
import { sendCommand, subscribeToVoice, voice } from "./client.js";

/** @typedef {import("./client.js").ChannelStatus} ChannelStatus */

const MAX_VOLUME_PERCENT = 200;
/** A speak right that arrives later than this no longer takes the talk button. */
const SELECTION_TIMEOUT_MS = 5000;

/** The channel to select once the headset has its speak right. */
let pendingSelection = { name: "", expiresAt: 0 };

/**
 * Changes the membership of this page's user, like that of any other.
 * @param {string} summary
 * @param {object} operation
 */
async function changeMembership(summary, operation) {
  const body = { operations: [{ ...operation, user: voice.client?.status?.user }] };
  const { rejection } = await trackChange({ summary, request: { path: "/v1/changes", body } });
  if (rejection) throw rejection;
}

export function showListenDialog() {
  const picker = new ChannelPicker();
  return showDialog("Listen", picker.fields, "Listen", async () => {
    const channel = picker.getChannel().name;
    if (voice.client?.status?.channels.some(({ name }) => name === channel)) return;
    await changeMembership(`Listen to ${channel}`, { op: "join", channel, listen_only: true });
  });
}

/** @param {ChannelStatus} channel */
async function selectChannel({ name, can_speak }) {
  pendingSelection = { name, expiresAt: performance.now() + SELECTION_TIMEOUT_MS };
  if (!can_speak) await changeMembership(`Talk on ${name}`, { op: "join", channel: name });
  applyPendingSelection();
}

function applyPendingSelection() {
  const { name, expiresAt } = pendingSelection;
  const canSpeak = voice.client?.status?.channels.some(
    (channel) => channel.name === name && channel.can_speak,
  );
  if (!canSpeak || performance.now() > expiresAt) return;
  pendingSelection.expiresAt = 0;
  sendCommand(`channel ${name}`);
}

/** Until then, a press would go to the previous channel. */
export const isSelectionPending = () => performance.now() <= pendingSelection.expiresAt;

subscribeToVoice(applyPendingSelection);

/** @param {ChannelStatus} channel */
function createChannelRow(channel) {
  const { name } = channel;
  const talkers = createElement("span", "voice-talkers");
  const selectButton = createButton("Talk here", () => selectChannel(channel));
  const leaveButton = createButton("✕", () =>
    changeMembership(`Stop listening to ${name}`, { op: "leave", channel: name }),
  );
  Object.assign(leaveButton, { ariaLabel: "Stop listening", title: "Stop listening" });
  const volume = createElement("input", {
    type: "range",
    max: `${MAX_VOLUME_PERCENT}`,
    step: "10",
    ariaLabel: "Volume",
  });
  volume.oninput = () => sendCommand(`volume ${volume.value} ${name}`);
  const label = createElement("p", {}, createElement("strong", { title: name }, name), talkers);
  const element = createElement("li", { ariaLabel: name }, label, leaveButton, volume, selectButton);
  let shownPercent = -1;
  /** @param {ChannelStatus} item */
  function renderItem(item) {
    channel = item;
    const names = item.talkers.map((talker) => talker.name).join(", ");
    const isSilent = item.volume_percent === 0 && !item.safety_critical && !item.priority;
    setText(talkers, [isSilent && "volume off", names].filter(Boolean).join(" · "));
    element.classList.toggle("active", names !== "");
    selectButton.ariaPressed = String(item.is_selected);
    if (item.volume_percent === shownPercent || volume.matches(":active")) return;
    shownPercent = item.volume_percent;
    Object.assign(volume, { value: `${shownPercent}`, title: `Volume: ${shownPercent}%` });
  }
  return { element, renderItem };
}

/** @param {AbortSignal} signal */
export function createChannelList(signal) {
  const list = new LiveList(createElement("ul", "voice-channels"), {
    getKey: ({ name }) => name,
    createRow: createChannelRow,
  });
  subscribeToVoice(() => list.renderItems(voice.client?.status?.channels ?? []), signal);
  return list.element;
}
