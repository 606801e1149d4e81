// The dialog that patches a channel to others, or takes it out of its patch.

import { createDialogSubmitter } from "../changes.js";
import { createButton, createElement, createRow } from "../dom.js";
import { requireConfirmation, showConfirmation, showDialog } from "../forms.js";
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

/**
 * Describes the patch of two channels by the current routes. `names` has all of its channels but the first.
 * @param {Channel[]} channels
 */
function describeNewPatch(...channels) {
  const [channel, other] = channels.map((old) => store.channels.get(old.id) ?? old);
  const joined = [other, ...[other, channel].flatMap(listPatchedChannels)].filter(
    ({ id }) => id !== channel.id,
  );
  const names = [...new Set(joined.map(({ name }) => name))];
  const description = {
    summary: `Patch ${channel.name} with ${names.join(", ") || other.name}`,
    names: listAffectedNames(channel, other),
  };
  return { names, description };
}

/** @param {Channel} channel */
export function showPatchDialog(channel) {
  const submitFromDialog = createDialogSubmitter(store.version, () => {
    const current = store.channels.get(channel.id);
    return current && showPatchDialog(current);
  });
  const picker = new ChannelPicker();
  const removeButton = createButton("Leave patch", async () => {
    const description = {
      summary: `Take ${channel.name} out of its patch`,
      names: listAffectedNames(channel),
    };
    const dialog = removeButton.closest("dialog");
    await submitFromDialog(description, [{ op: "remove_patch", channel: channel.name }]).catch((error) => {
      // After a conflict, the replacing dialog shows the error.
      if (dialog?.open) throw error;
    });
    dialog?.close();
  });
  const fields = [
    createElement("p", {}, "The members of patched channels hear each other."),
    ...picker.fields,
    channel.patches.length > 0 && createRow(describePatch(channel), removeButton),
  ];
  showDialog(`Patch ${channel.name}`, fields, "Patch", async () => {
    const other = picker.getChannel();
    const { names, description } = describeNewPatch(channel, other);
    const text = `This extends a patch. All of these will hear each other: ${[channel.name, ...names].join(", ")}.`;
    if (names.length > 1) await requireConfirmation(showConfirmation(description.summary, text, "Patch all"));
    // It is a conflict if a named channel has left its patch meanwhile.
    return submitFromDialog(description, [{ op: "add_patch", channels: [channel.name, ...names] }]);
  });
}
