// Dialogs that add, edit and remove users and channels, and enrol or revoke headsets.

import { getJson, postJson, session } from "../api.js";
import { createDialogSubmitter, submitAddition } from "../changes.js";
import {
  createButton,
  createCheckbox,
  createElement,
  createField,
  createRow,
  createSelectField,
  createTable,
  formatTime,
} from "../dom.js";
import { createNameList, showDialog, showMessage, showSecret } from "../forms.js";
import { enrolPhone } from "../page_link.js";
import { foldCase, getSiteName, store } from "../store.js";

/** @typedef {ReturnType<typeof createDialogSubmitter>} Submitter */
/** @typedef {{headsets: number[], has_badge: boolean}} UserDetails */

/**
 * Returns the entries of `values` that differ from `previous`, or null if there is none.
 * @type {(values: Record<string, unknown>, previous: Record<string, unknown>) => object | null}
 */
const selectEditedValues = (values, previous) => {
  const entries = Object.entries(values).filter(([key, value]) => value !== previous[key]);
  return entries.length ? Object.fromEntries(entries) : null;
};

/** @param {import("../store.js").Entity} [entity] */
export function createSiteField(entity) {
  const sites = session.sites.length ? session.sites : [...Object.values(store.sites), ""];
  return createSelectField("Site", "site", [...new Set([entity ? getSiteName(entity) : sites[0], ...sites])]);
}

/** @type {(entity?: import("../store.js").Entity) => HTMLElement[]} */
const createCommonFields = (entity) => [
  createField("Name", "name", { required: true, value: entity?.name ?? "" }),
  createSiteField(entity),
];

/** @type {(title: string, user: string) => Promise<void>} */
export const showEnrolmentToken = async (title, user) => {
  const { token, expires_at } = await postJson("/v1/enrolment-tokens", { user });
  showSecret(
    title,
    `Run this on the device before ${formatTime(expires_at)}. It works once.`,
    `quayvox headset enrol ${token} --credentials headset.json`,
  );
};

/**
 * @param {Submitter} submitFromDialog
 * @param {{label: string, subject: string, consequence: string, operation: object, names?: string[], isPermanent?: boolean}} removal
 */
function createRemovalButton(
  submitFromDialog,
  { label, subject, consequence, operation, names, isPermanent },
) {
  const summary = `${label} ${subject}`;
  async function confirmRemoval() {
    const fields = [
      createElement("p", {}, consequence),
      names && createNameList(names, "This affects ", Infinity),
      isPermanent &&
        createElement(
          "p",
          "banner danger",
          "This is permanent, and cannot be undone. A revoked headset must be enrolled again.",
        ),
    ];
    const submitRemoval = () => submitFromDialog({ summary, names, isPermanent }, [operation]);
    if (await showDialog(summary, fields, "Confirm", submitRemoval)) button.closest("dialog")?.close();
  }
  const button = createButton(label, confirmRemoval, "danger");
  return button;
}

/** @param {import("../store.js").Channel} [channel] Absent for a new channel. */
export function showChannelDialog(channel) {
  const submitFromDialog = createDialogSubmitter(store.version, () => {
    const current = channel && store.channels.get(channel.id);
    return current && showChannelDialog(current);
  });
  // The store updates `channel` in place.
  const previous = channel && {
    ...channel,
    site: getSiteName(channel),
    safety_critical: channel.safetyCritical,
  };
  const fields = [
    ...createCommonFields(channel),
    createCheckbox("Priority: lowers other audio", "priority", channel?.priority),
    createCheckbox("Safety-critical: warns when a member drops out", "safety", channel?.safetyCritical),
    createCheckbox("Evacuation: louder than all other speech", "evacuation", channel?.evacuation),
    session.role === "admin" &&
      createCheckbox("Recorded: its members are told", "recorded", channel?.recorded),
    session.role === "admin" &&
      channel?.safetyCritical &&
      createCheckbox("Workers' phones may speak, despite their delay", "pages", channel.allowsPages),
    channel &&
      createRow(
        createRemovalButton(submitFromDialog, {
          label: "Remove channel",
          subject: channel.name,
          consequence: "Its members stop hearing each other on it.",
          operation: { op: "remove_channel", channel: channel.name },
          names: [...channel.members].map((user) => user.name),
        }),
      ),
  ];
  showDialog(
    channel ? "Edit channel" : "Add channel",
    fields,
    "Save",
    ({ name, site, priority, safety, evacuation, recorded, pages }) => {
      if (evacuation && previous?.priority && !priority)
        throw new Error(
          "An evacuation channel always has priority. Untick Evacuation too, or keep Priority.",
        );
      const values = {
        name,
        site,
        priority: !!(priority || evacuation),
        safety_critical: !!safety,
        evacuation: !!evacuation,
        ...(session.role === "admin" && { recorded: !!recorded }),
      };
      if (!channel || !previous)
        return submitAddition({ summary: `Add channel ${name}` }, [{ op: "add_channel", ...values }]);
      const edited = selectEditedValues(values, previous);
      const hasPageEdit =
        session.role === "admin" && previous.safetyCritical && !!pages !== previous.allowsPages;
      const operations = [
        ...(hasPageEdit ? [{ op: "allow_pages", channel: channel.name, allowed: !!pages }] : []),
        ...(edited ? [{ op: "update_channel", channel: channel.name, ...edited }] : []),
      ];
      return operations.length > 0 && submitFromDialog({ summary: `Edit channel ${name}` }, operations);
    },
  );
}

/**
 * Omits the number that the board appends to the name of each namesake.
 * @param {import("../store.js").User} user
 */
function getPlainName({ id, name, details: { number } }) {
  const suffix = ` (${number})`;
  if (!number || !name.endsWith(suffix)) return name;
  const plainName = name.slice(0, -suffix.length);
  const hasNamesake = [...store.users.values()].some(
    (other) => other.id !== id && foldCase(other.name) === foldCase(`${plainName} (${other.details.number})`),
  );
  return hasNamesake ? plainName : name;
}

/** @param {import("../store.js").User} [user] Absent for a new user. */
export async function showUserDialog(user) {
  const submitFromDialog = createDialogSubmitter(store.version, () => {
    const current = user && store.users.get(user.id);
    return current && showUserDialog(current);
  });
  // The store updates `user` in place.
  const previous = user && { ...user, site: getSiteName(user), number: user.details.number ?? "" };
  const shown = user && { ...user, name: getPlainName(user) };
  /** @type {UserDetails | undefined} */
  const details = user && (await getJson("/v1/user", { name: user.name, stale: true }));
  const device = user?.details.device;
  const fields = [
    ...createCommonFields(shown),
    createField("Employee number", "number", { value: previous?.number ?? "" }),
    createField(user ? "New badge" : "Badge", "badge", { type: "password", autocomplete: "new-password" }),
    details && createElement("p", "secondary", details.has_badge ? "Has a badge." : "Has no badge."),
    details?.has_badge && createCheckbox("Block the present badge", "blocksBadge"),
    device &&
      createElement(
        "p",
        "banner",
        `Signed in on ${device}, and stays so if the badge is blocked or replaced. Sign out on the Devices page.`,
      ),
    createCheckbox("Receives the site's emergency alerts", "dispatcher", user?.dispatcher),
    ...(user && details ? createUserActions(user, details, submitFromDialog) : []),
  ];
  showDialog(
    user ? "Edit user" : "Add user",
    fields,
    "Save",
    ({ name, site, number, badge, blocksBadge, dispatcher }) => {
      if (badge && !badge.trim())
        throw new Error("The badge has only spaces. Enter a badge, or empty the field.");
      const values = { name, site, number, dispatcher: !!dispatcher };
      const reference = previous?.name ?? (number ? `${name} (${number})` : name);
      const badges = badge || blocksBadge ? [{ user: reference, badge }] : [];
      if (!previous) {
        const operation = { op: "add_user", ...values, number: number || undefined };
        return submitAddition({ summary: `Add user ${name}` }, [operation], badges);
      }
      const edited = selectEditedValues(values, { ...previous, name: shown?.name });
      const operations = edited ? [{ op: "update_user", user: previous.name, ...edited }] : [];
      return (
        (edited || badges.length > 0) &&
        submitFromDialog({ summary: `Edit user ${name}` }, operations, badges)
      );
    },
  );
}

/**
 * @param {import("../store.js").User} user
 * @param {UserDetails} details
 * @param {Submitter} submitFromDialog
 */
function createUserActions({ id, name: user }, { headsets, has_badge }, submitFromDialog) {
  const rows = headsets.map((headset) => [
    String(headset),
    createRemovalButton(submitFromDialog, {
      label: "Revoke headset",
      subject: `${headset} of ${user}`,
      consequence: "It stops sending and receiving audio at once.",
      operation: { op: "revoke_headset", user, headset },
      isPermanent: true,
    }),
  ]);
  /** @type {(label: string, enrol: (name: string) => Promise<void>) => HTMLElement} */
  const createEnrolButton = (label, enrol) => {
    const button = createButton(label, async () => {
      // Another person may have the former name by now.
      const name = store.users.get(id)?.name;
      if (!name) return showMessage("Not enrolled", `${user} has been removed.`);
      await enrol(name);
      if (!button.form?.dataset.edited) button.closest("dialog")?.close();
    });
    return button;
  };
  const enrolButtons = [
    createEnrolButton("Enrol a headset", (name) => showEnrolmentToken(`Enrol a headset for ${name}`, name)),
    createEnrolButton("Enrol a phone", enrolPhone),
  ];
  const removeButton = createRemovalButton(submitFromDialog, {
    label: "Remove user",
    subject: user,
    consequence: `${user} leaves every channel${headsets.length ? ", and their headsets are revoked" : ""}.`,
    operation: { op: "remove_user", user },
    isPermanent: headsets.length > 0 || has_badge,
  });
  return [
    createTable(["Headset", ""], rows, "No headset is enrolled."),
    createRow(...enrolButtons, removeButton),
  ];
}
