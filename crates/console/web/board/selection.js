// The selected memberships, and the actions on them.

import { submitChange } from "../changes.js";
import { createButton, createCheckbox, createElement, formatCount } from "../dom.js";
import { showDialog } from "../forms.js";
import { store, unassigned } from "../store.js";
import { ChannelPicker } from "./channel_picker.js";
import { showUserDialog } from "./editors.js";

/** @typedef {{user: import("../store.js").User, channel: import("../store.js").Channel}} Membership */

/** @type {(membership: Membership) => string} */
export const getMembershipKey = ({ user, channel }) => `${channel.id}/${user.id}`;

/** @type {(names: string[], noun: string) => string} */
const describeNames = (names, noun) =>
  names.length <= 3 ? names.join(", ") : formatCount(names.length, noun);

export class Selection {
  /** @type {Map<string, Membership>} */
  memberships = new Map();
  /** The version that the dispatcher saw at the first selection. */
  #baseVersion = 0;
  #label = createElement("strong", {});
  #handleChange;
  /** @type {Record<string, HTMLButtonElement>} By shortcut key. */
  buttons = {
    m: createButton("Move", () => this.#chooseChannel("Move"), "primary"),
    j: createButton("Join", () => this.#chooseChannel("Join")),
    l: createButton("Leave", () => this.#leaveChannels()),
    x: createButton("Mute", () => this.#setMuted("Mute")),
    u: createButton("Unmute", () => this.#setMuted("Unmute")),
    d: createButton("Details", () => {
      showUserDialog([...this.memberships.values()][0].user);
      this.clearAll();
    }),
    Escape: createButton("Clear", () => this.clearAll()),
  };
  toolbar = createElement(
    "div",
    { className: "row actions", role: "toolbar", hidden: true },
    this.#label,
    ...Object.values(this.buttons),
  );

  /** @param {() => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
    for (const [key, button] of Object.entries(this.buttons)) {
      button.append(createElement("kbd", { ariaHidden: "true" }, key.slice(0, 3)));
      button.ariaKeyShortcuts = key;
    }
  }

  /**
   * Selects all of `memberships`, or deselects them if all are selected.
   * @param {Membership[]} memberships
   */
  toggleAll(memberships) {
    if (this.memberships.size === 0) this.#baseVersion = store.version;
    const isSelected = memberships.every((membership) => this.memberships.has(getMembershipKey(membership)));
    for (const membership of memberships) {
      if (isSelected) this.memberships.delete(getMembershipKey(membership));
      else this.memberships.set(getMembershipKey(membership), membership);
    }
    this.toolbar.hidden = this.memberships.size === 0;
    this.buttons.d.disabled = this.#listNames().length !== 1;
    this.#label.textContent = this.#describeUsers();
    this.#handleChange();
  }

  clearAll() {
    this.toggleAll([...this.memberships.values()]);
  }

  #listNames() {
    return [...new Set([...this.memberships.values()].map(({ user }) => user.name))];
  }

  #describeUsers() {
    return describeNames(this.#listNames(), "user");
  }

  #describeChannels() {
    const memberships = [...this.memberships.values()].filter(({ channel }) => channel !== unassigned);
    return (
      describeNames([...new Set(memberships.map(({ channel }) => channel.name))], "channel") || "no channel"
    );
  }

  /**
   * @param {string} summary
   * @param {object[]} operations
   */
  #submitOperations(summary, operations) {
    if (operations.length > 0) submitChange(summary, operations, this.#baseVersion);
    this.clearAll();
  }

  /** @param {"Mute" | "Unmute"} verb */
  #setMuted(verb) {
    this.#submitOperations(
      `${verb} ${this.#describeUsers()}`,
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
    this.#submitOperations(`Remove ${this.#describeUsers()} from ${this.#describeChannels()}`, operations);
  }

  /** @param {"Move" | "Join"} verb */
  #chooseChannel(verb) {
    const picker = new ChannelPicker();
    const fields = [
      ...picker.fields,
      verb === "Join"
        ? createCheckbox("Listen only", "listenOnly")
        : createElement("p", {}, `From ${this.#describeChannels()}.`),
    ];
    showDialog(`${verb} ${this.#describeUsers()}`, fields, verb, ({ listenOnly }) => {
      const to = picker.getChannel();
      const memberships = [...this.memberships.values()].filter(
        ({ channel }) => verb === "Join" || channel.id !== to.id,
      );
      const operations = memberships.map(({ user, channel }) =>
        verb === "Move" && channel !== unassigned
          ? { op: "move", user: user.name, from: channel.name, to: to.name }
          : { op: "join", user: user.name, channel: to.name, listen_only: !!listenOnly },
      );
      this.#submitOperations(`${verb} ${this.#describeUsers()} to ${to.name}`, operations);
    });
  }
}
