// Private calls and emergencies, which take the talk button only when the dispatcher says so.

import { createButton, createElement, createField, createRow } from "../dom.js";
import { showDialog } from "../forms.js";
import { createValueRow } from "../live_list.js";
import { canChangeEntity, compareNames, store } from "../store.js";
import { sendCommand } from "./client.js";
import { cancelSelection } from "./selection.js";

/** @typedef {{key: string, text: string, className: string, actions: Record<string, string>}} Conversation `actions` maps labels to commands. */

/** @param {string} command */
function sendTalkCommand(command) {
  cancelSelection();
  sendCommand(command);
}

export function showCallDialog() {
  const users = [...store.presence.keys()].flatMap((id) => store.users.get(id) ?? []).filter(canChangeEntity);
  const options = users.toSorted(compareNames).map(({ name }) => new Option(name));
  const field = createField("Person", "name");
  field.lastElementChild?.setAttribute("list", "online-users");
  const fields = [field, createElement("datalist", { id: "online-users" }, ...options)];
  return showDialog("Private call", fields, "Call", ({ name }) => sendTalkCommand(`call ${name}`));
}

/** @param {string | null} name A user's name, or the label of a device with no holder. */
export const listAlertsOf = (name) =>
  store.alerts.filter((alert) => (store.users.get(alert.user)?.name ?? alert.user_name) === name);

/** @type {(channel: import("./client.js").ChannelStatus) => string | undefined} */
export const findEvacuatedSite = ({ name }) =>
  store.evacuations.find(({ site }) => name === `evacuation of ${site}`)?.site;

/**
 * @param {import("./client.js").HeadsetStatus} status
 * @returns {Conversation[]}
 */
export function listConversations({ channels, call, emergencies }) {
  /** @param {string | null} name */
  function isAcknowledged(name) {
    const alerts = listAlertsOf(name);
    return (
      alerts.length > 0 && alerts.every((alert) => alert.acknowledged_by) && !emergencies.includes(name ?? "")
    );
  }
  const conversations = channels
    .filter(({ emergency_of }) => emergency_of)
    .map(({ emergency_of, is_selected }) => ({
      key: `emergency ${emergency_of}`,
      text: `${isAcknowledged(emergency_of) ? "Acknowledged" : "EMERGENCY"}: ${emergency_of}`,
      className: isAcknowledged(emergency_of) ? "accent" : "danger",
      actions: {
        [is_selected ? "Hang up" : "Answer"]: is_selected
          ? "hang-up emergency"
          : `answer-emergency ${emergency_of}`,
      },
    }));
  for (const channel of channels) {
    const site = findEvacuatedSite(channel);
    if (!site) continue;
    const [label, command] = channel.is_selected
      ? ["Hang up", "hang-up"]
      : ["Address", `address-evacuation ${site}`];
    const actions = channel.can_speak ? { [label]: command } : {};
    conversations.push({ key: channel.name, text: `Evacuation: ${site}`, className: "danger", actions });
  }
  if (!call) return conversations;
  const { user, state, has_talk_button } = call;
  const text = { calling: `Calling ${user}`, ringing: `Call from ${user}`, active: `Call with ${user}` }[
    state
  ];
  const [answerLabel, endLabel] = state === "ringing" ? ["Answer", "Decline"] : ["Talk here", "Hang up"];
  const actions = { ...(!has_talk_button && { [answerLabel]: "answer" }), [endLabel]: "hang-up" };
  return [...conversations, { key: `call ${user}`, text, className: "accent", actions }];
}

export function createConversationRow() {
  const element = createElement("li", {});
  return createValueRow(element, (/** @type {Conversation} */ { text, className, actions }) => {
    Object.assign(element, { className: `voice-conversation ${className}`, ariaLabel: text });
    const buttons = Object.entries(actions).map(([label, command]) =>
      createButton(label, () => sendTalkCommand(command)),
    );
    return [createElement("p", { title: text }, text), createRow(...buttons)];
  });
}
