// The channels that this page hears: who talks, the volume, and which one the talk button uses.

import { ChannelPicker } from "../board/channel_picker.js";
import { trackChange } from "../changes.js";
import { createButton, createElement, setText } from "../dom.js";
import { showDialog } from "../forms.js";
import { LiveList } from "../live_list.js";
import { createConversationRow, findEvacuatedSite, listConversations } from "./calls.js";
import { sendCommand, subscribeToVoice, voice } from "./client.js";
import { cancelSelection, requestSelection } from "./selection.js";

/** @typedef {import("./client.js").ChannelStatus} ChannelStatus */

const MAX_VOLUME_PERCENT = 200;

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
  requestSelection(`channel ${name}`, (channel) => channel.name === name);
  if (can_speak) return;
  await changeMembership(`Talk on ${name}`, { op: "join", channel: name }).catch((error) => {
    cancelSelection();
    throw error;
  });
}

/** @param {ChannelStatus} channel */
function createChannelRow(channel) {
  const { name } = channel;
  const talkers = createElement("span", "voice-talkers");
  const selectButton = createButton("Talk here", () => selectChannel(channel));
  const leaveButton = createButton("✕", () =>
    changeMembership(`Stop listening to ${name}`, { op: "leave", channel: name }),
  );
  Object.assign(leaveButton, {
    className: "voice-leave",
    ariaLabel: "Stop listening",
    title: "Stop listening",
  });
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
    const patches = item.patched_with.join(", ");
    const isSilent = item.volume_percent === 0 && !item.safety_critical && !item.priority;
    setText(
      talkers,
      [isSilent && "volume off", names, patches && `patched with ${patches}`, item.recorded && "recorded"]
        .filter(Boolean)
        .join(" · "),
    );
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
  const conversations = new LiveList(createElement("ul", {}), {
    getKey: ({ key }) => key,
    createRow: createConversationRow,
    isUrgent: () => true,
  });
  const channels = new LiveList(createElement("ul", {}), {
    getKey: ({ name }) => name,
    createRow: createChannelRow,
  });
  const element = createElement("div", "voice-channels", conversations.element, channels.element);
  subscribeToVoice(() => {
    const [status, previousCount] = [voice.client?.status, conversations.element.childElementCount];
    conversations.renderItems(status ? listConversations(status) : []);
    channels.renderItems(
      status?.channels.filter((channel) => !channel.emergency_of && !findEvacuatedSite(channel)) ?? [],
    );
    if (conversations.element.childElementCount > previousCount) element.scrollTo(0, 0);
  }, signal);
  return element;
}
