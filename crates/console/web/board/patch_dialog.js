// The dialog that patches a channel to others, or takes it out of its patch.

import { createDialogSubmitter } from "../changes.js";
import { createButton, createElement, createRow } from "../dom.js";
import { showDialog } from "../forms.js";
import { store } from "../store.js";
import { ChannelPicker } from "./channel_picker.js";

/** @typedef {import("../store.js").Channel} Channel */

/** @type {(channel: Channel) => Channel[]} */
const listPatchedChannels = ({ patches }) => patches.flatMap((id) => store.channels.get(id) ?? []);

/** @type {(channel: Channel) => string} */
export const describePatch = (channel) =>
  channel.patches.length
    ? `Patched with ${listPatchedChannels(channel)
        .map(({ name }) => name)
        .join(", ")}`
    : "";

/** @type {(...channels: Channel[]) => string[]} */
const listAffectedNames = (...channels) => {
  const affected = [...channels, ...channels.flatMap(listPatchedChannels)];
  return [...new Set(affected.flatMap(({ members }) => [...members].map((user) => user.name)))];
};

/** @param {Channel} channel */
export function showPatchDialog(channel) {
  const submitFromDialog = createDialogSubmitter(store.version);
  const picker = new ChannelPicker();
  const removeButton = createButton("Leave patch", async () => {
    const description = {
      summary: `Take ${channel.name} out of its patch`,
      names: listAffectedNames(channel),
    };
    await submitFromDialog(description, [{ op: "remove_patch", channel: channel.name }]);
    removeButton.closest("dialog")?.close();
  });
  const fields = [
    createElement("p", {}, "The members of patched channels hear each other."),
    ...picker.fields,
    channel.patches.length > 0 && createRow(describePatch(channel), removeButton),
  ];
  showDialog(`Patch ${channel.name}`, fields, "Patch", () => {
    const other = picker.getChannel();
    const description = {
      summary: `Patch ${channel.name} with ${other.name}`,
      names: listAffectedNames(channel, other),
    };
    return submitFromDialog(description, [{ op: "add_patch", channels: [channel.name, other.name] }]);
  });
}
