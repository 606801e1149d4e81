// The selected memberships, and the actions on them.

import { canChange, session } from "../api.js";
import { createDialogSubmitter, submitChange } from "../changes.js";
import { createButton, createCheckbox, createElement, createRow, formatCount, showToast } from "../dom.js";
import { createNameList, MAX_NAME_COUNT, showDialog } from "../forms.js";
import { canChangeEntity, canChangeMembers, store, unassigned } from "../store.js";
import { ChannelPicker } from "./channel_picker.js";
import { showUserDialog } from "./editors.js";

/** @typedef {{user: import("../store.js").User, channel: import("../store.js").Channel}} Membership */

const MAX_SUMMARY_NAME_COUNT = 3;

/** @type {(membership: Membership) => string} */
export const getMembershipKey = ({ user, channel }) => `${channel.id}/${user.id}`;

/** @type {(names: string[], noun: string) => string} */
const describeNames = (names, noun) =>
  names.length <= MAX_SUMMARY_NAME_COUNT ? names.join(", ") : formatCount(names.length, noun);

export class Selection {
  /** @type {Map<string, Membership>} */
  memberships = new Map();
  /** The version that the dispatcher saw at the first selection. */
  #baseVersion = 0;
  #label = createElement("div", "selected");
  #handleChange;
  #matchesFilters;
  /** @type {Record<string, HTMLButtonElement>} By shortcut key. */
  buttons = {
    m: createButton("Move", () => this.#chooseChannel("Move"), "primary"),
    j: createButton("Join", () => this.#chooseChannel("Join")),
    l: createButton("Leave", () => this.#leaveChannels()),
    x: createButton("Mute", () => this.#setMuted("Mute")),
    u: createButton("Unmute", () => this.#setMuted("Unmute")),
    d: createButton("Details", () => {
      const [{ user }] = this.memberships.values();
      showUserDialog(store.users.get(user.id) ?? user);
      this.clearAll();
    }),
    Escape: createButton("Clear", () => this.clearAll()),
  };
  toolbar = createElement(
    "div",
    { className: "actions", role: "toolbar", hidden: true },
    this.#label,
    createRow(...Object.values(this.buttons)),
  );

  /**
   * @param {() => void} handleChange
   * @param {(membership: Membership) => boolean} matchesFilters
   */
  constructor(handleChange, matchesFilters) {
    this.#handleChange = handleChange;
    this.#matchesFilters = matchesFilters;
    for (const [key, button] of Object.entries(this.buttons)) {
      button.append(createElement("kbd", { ariaHidden: "true" }, key.slice(0, 3)));
      button.ariaKeyShortcuts = key;
    }
  }

  /**
   * Selects all of `candidates` that the dispatcher may change, or deselects them if all are selected.
   * @param {Membership[]} candidates
   */
  toggleAll(candidates) {
    const memberships = candidates.filter(({ user }) => canChangeEntity(user));
    if (canChange() && memberships.length < candidates.length)
      showToast(`You can select only people of ${session.sites.join(", ")}.`);
    if (this.memberships.size === 0) this.#baseVersion = store.version;
    const isSelected = memberships.every((membership) => this.memberships.has(getMembershipKey(membership)));
    for (const membership of memberships) {
      if (isSelected) this.memberships.delete(getMembershipKey(membership));
      else this.memberships.set(getMembershipKey(membership), membership);
    }
    this.renderToolbar();
    this.#handleChange();
  }

  clearAll() {
    this.memberships.clear();
    this.toggleAll([]);
  }

  renderToolbar() {
    const [names, hiddenCount] = [this.#listNames(), this.#countHidden()];
    this.toolbar.hidden = names.length === 0;
    this.buttons.d.disabled = names.length !== 1;
    const canLeave = [...this.memberships.values()].every(({ channel }) => canChangeMembers(channel));
    this.buttons.m.disabled = this.buttons.l.disabled = !canLeave;
    const count = `${names.length.toLocaleString()} selected${hiddenCount ? `, ${hiddenCount} not shown` : ""}: `;
    this.#label.replaceChildren(createNameList(names, createElement("strong", {}, count)));
  }

  #countHidden() {
    return [...this.memberships.values()].filter((membership) => !this.#matchesFilters(membership)).length;
  }

  #listNames() {
    return [...new Set([...this.memberships.values()].map(({ user }) => user.name))];
  }

  #describeChannels() {
    const memberships = [...this.memberships.values()].filter(({ channel }) => channel !== unassigned);
    return (
      describeNames([...new Set(memberships.map(({ channel }) => channel.name))], "channel") || "no channel"
    );
  }

  /**
   * @param {string} verb
   * @param {string} suffix Follows the users in the summary.
   */
  #describeChange(verb, suffix = "") {
    const names = this.#listNames();
    const summary = `${verb} ${describeNames(names, "user")}${suffix}`;
    return { summary, names: names.length > MAX_SUMMARY_NAME_COUNT ? names : undefined };
  }

  /**
   * Asks first if the filters hide a selected user, or the toolbar cannot name everyone.
   * @param {import("../changes.js").ChangeDescription} description
   * @param {object[]} operations
   */
  #submitOperations(description, operations) {
    const submitAndClear = () => {
      if (operations.length > 0) submitChange(description, operations, this.#baseVersion);
      this.clearAll();
    };
    const names = this.#listNames();
    if (this.#countHidden() === 0 && names.length <= MAX_NAME_COUNT) submitAndClear();
    else
      showDialog(
        description.summary,
        [createNameList(names, "This affects ", Infinity)],
        "Confirm",
        submitAndClear,
      );
  }

  /** @param {"Mute" | "Unmute"} verb */
  #setMuted(verb) {
    this.#submitOperations(
      this.#describeChange(verb),
      this.#listNames().map((user) => ({ op: verb.toLowerCase(), user })),
    );
  }

  #leaveChannels() {
    const memberships = [...this.memberships.values()].filter(({ channel }) => channel !== unassigned);
    const operations = memberships.map(({ user, channel }) => ({
      op: "leave",
      user: user.name,
      channel: channel.name,
    }));
    this.#submitOperations(this.#describeChange("Remove", ` from ${this.#describeChannels()}`), operations);
  }

  /** @param {"Move" | "Join"} verb */
  #chooseChannel(verb) {
    const picker = new ChannelPicker();
    const submitFromDialog = createDialogSubmitter(this.#baseVersion);
    const { summary, names } = this.#describeChange(verb);
    const fields = [
      ...picker.fields,
      names && createNameList(names, "This affects ", Infinity),
      verb === "Join"
        ? createCheckbox("Listen only", "listenOnly")
        : createElement("p", {}, `From ${this.#describeChannels()}.`),
    ];
    showDialog(summary, fields, verb, async ({ listenOnly }) => {
      const to = picker.getChannel();
      const memberships = [...this.memberships.values()].filter(
        ({ channel }) => verb === "Join" || channel.id !== to.id,
      );
      const operations = memberships.map(({ user, channel }) =>
        verb === "Move" && channel !== unassigned
          ? { op: "move", user: user.name, from: channel.name, to: to.name }
          : { op: "join", user: user.name, channel: to.name, listen_only: !!listenOnly },
      );
      if (operations.length > 0)
        await submitFromDialog(this.#describeChange(verb, ` to ${to.name}`), operations);
      this.clearAll();
    });
  }
}
