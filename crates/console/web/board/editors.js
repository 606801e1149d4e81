// Dialogs that add users, edit channels, and enrol or revoke headsets.

import { getJson, postJson, session } from "../api.js";
import { submitChange } from "../changes.js";
import { createButton, createField, createSelectField, createTable, formatTime } from "../dom.js";
import { showDialog, showMessage, showSecret } from "../forms.js";
import { store } from "../store.js";

/** @type {() => HTMLElement} */
const createSiteField = () =>
  createSelectField(
    "Site",
    "site",
    session.sites.length ? session.sites : [...Object.values(store.sites), ""],
  );

export function showNewUserDialog() {
  const fields = [
    createField("Name", "name"),
    createSiteField(),
    createField("Receives the site's emergency alerts", "dispatcher", { type: "checkbox" }),
  ];
  showDialog("Add user", fields, "Add", ({ name, site, dispatcher }) =>
    submitChange(`Add user ${name}`, [{ op: "add_user", name, site, dispatcher: !!dispatcher }]),
  );
}

/** @param {import("../store.js").Channel} [channel] Absent for a new channel. */
export function showChannelDialog(channel) {
  const fields = [
    createField("Name", "name", { required: true, value: channel?.name ?? "" }),
    !channel && createSiteField(),
    createField("Priority: lowers other audio", "priority", {
      type: "checkbox",
      checked: !!channel?.priority,
    }),
    createField("Safety-critical: warns when a member drops out", "safety", {
      type: "checkbox",
      checked: !!channel?.safetyCritical,
    }),
  ];
  const title = channel ? "Edit channel" : "Add channel";
  const target = channel ? { op: "update_channel", channel: channel.name } : { op: "add_channel" };
  showDialog(title, fields, "Save", ({ name, site, priority, safety }) =>
    submitChange(`${title} ${name}`, [
      { ...target, name, site, priority: !!priority, safety_critical: !!safety },
    ]),
  );
}

/** @param {string} user */
export async function showUserDialog(user) {
  /** @type {{headsets: number[]}} */
  const { headsets } = await getJson("/v1/user", { name: user, stale: true });
  const rows = headsets.map((headset) => {
    const summary = `Revoke headset ${headset} of ${user}`;
    const button = createButton("Revoke", () =>
      showMessage(summary, "It stops sending and receiving audio at once.", "Revoke headset", () => {
        button.closest("dialog")?.close();
        return submitChange(summary, [{ op: "revoke_headset", user, headset }]);
      }),
    );
    return [String(headset), button];
  });
  const table = createTable(["Headset", ""], rows, "No headset is enrolled.");
  showDialog(`Headsets of ${user}`, [table], "Enrol a headset", async () => {
    const { token, expires_at } = await postJson("/v1/enrolment-tokens", { user });
    showSecret(
      "Enrol a headset",
      `Run this on the device before ${formatTime(expires_at)}. It works once.`,
      `quayvox headset enrol ${token} --credentials headset.json`,
    );
  });
}
