// Dialogs that add, edit and remove users and channels, and enrol or revoke headsets.

import { getJson, postJson, session } from "../api.js";
import { submitChange } from "../changes.js";
import {
  createButton,
  createCheckbox,
  createField,
  createRow,
  createSelectField,
  createTable,
  formatTime,
} from "../dom.js";
import { showConfirmation, showDialog, showSecret } from "../forms.js";
import { store } from "../store.js";

/** @type {(entity: import("../store.js").Entity) => string} */
const getSiteName = ({ site }) => (site === null ? "" : store.sites[site]);

/** @type {(entity?: import("../store.js").Entity) => HTMLElement[]} */
const createCommonFields = (entity) => {
  const sites = session.sites.length ? session.sites : [...Object.values(store.sites), ""];
  const site = entity ? getSiteName(entity) : sites[0];
  return [
    createField("Name", "name", { required: true, value: entity?.name ?? "" }),
    createSelectField("Site", "site", [...new Set([site, ...sites])]),
  ];
};

/** @type {(label: string, subject: string, consequence: string, operation: object) => HTMLElement} */
const createRemovalButton = (label, subject, consequence, operation) => {
  const button = createButton(
    label,
    async () => {
      if (!(await showConfirmation(`${label} ${subject}`, consequence))) return;
      button.closest("dialog")?.close();
      submitChange(`${label} ${subject}`, [operation]);
    },
    "danger",
  );
  return button;
};

/** @param {import("../store.js").Channel} [channel] Absent for a new channel. */
export function showChannelDialog(channel) {
  const fields = [
    ...createCommonFields(channel),
    createCheckbox("Priority: lowers other audio", "priority", channel?.priority),
    createCheckbox("Safety-critical: warns when a member drops out", "safety", channel?.safetyCritical),
    channel &&
      createRow(
        createRemovalButton("Remove channel", channel.name, "Its members stop hearing each other on it.", {
          op: "remove_channel",
          channel: channel.name,
        }),
      ),
  ];
  showDialog(channel ? "Edit channel" : "Add channel", fields, "Save", ({ name, site, priority, safety }) => {
    const values = { name, site, priority: !!priority, safety_critical: !!safety };
    if (!channel) return submitChange(`Add channel ${name}`, [{ op: "add_channel", ...values }]);
    /** @type {Record<string, unknown>} */
    const previous = { ...channel, site: getSiteName(channel), safety_critical: channel.safetyCritical };
    // Unedited fields are omitted, so that they don't overwrite a concurrent change.
    const edited = Object.fromEntries(
      Object.entries(values).filter(([key, value]) => value !== previous[key]),
    );
    return submitChange(`Edit channel ${name}`, [{ op: "update_channel", channel: channel.name, ...edited }]);
  });
}

/** @param {import("../store.js").User} [user] Absent for a new user. */
export async function showUserDialog(user) {
  const baseVersion = store.version;
  const title = user ? "Edit user" : "Add user";
  const target = user ? { op: "update_user", user: user.name } : { op: "add_user" };
  const fields = [
    ...createCommonFields(user),
    createCheckbox("Receives the site's emergency alerts", "dispatcher", user?.dispatcher),
    ...(user ? await createUserActions(user.name) : []),
  ];
  showDialog(title, fields, "Save", ({ name, site, dispatcher }) =>
    submitChange(`${title} ${name}`, [{ ...target, name, site, dispatcher: !!dispatcher }], baseVersion),
  );
}

/** @param {string} user */
async function createUserActions(user) {
  /** @type {{headsets: number[]}} */
  const { headsets } = await getJson("/v1/user", { name: user, stale: true });
  const rows = headsets.map((headset) => [
    String(headset),
    createRemovalButton(
      "Revoke headset",
      `${headset} of ${user}`,
      "It stops sending and receiving audio at once.",
      { op: "revoke_headset", user, headset },
    ),
  ]);
  const enrolButton = createButton("Enrol a headset", async () => {
    const { token, expires_at } = await postJson("/v1/enrolment-tokens", { user });
    enrolButton.closest("dialog")?.close();
    showSecret(
      `Enrol a headset for ${user}`,
      `Run this on the device before ${formatTime(expires_at)}. It works once.`,
      `quayvox headset enrol ${token} --credentials headset.json`,
    );
  });
  const removeButton = createRemovalButton("Remove user", user, "This also revokes the user's headsets.", {
    op: "remove_user",
    user,
  });
  return [
    createTable(["Headset", ""], rows, "No headset is enrolled."),
    createRow(enrolButton, removeButton),
  ];
}
