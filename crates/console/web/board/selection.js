// The selected memberships, and the actions on them.

import { canChange, session } from "../api.js";
import { createDialogSubmitter, submitChange } from "../changes.js";
import { createButton, createCheckbox, createElement, createRow, showToast } from "../dom.js";
import { createNameList, MAX_NAME_COUNT, requireConfirmation, setDialogTitle, showDialog } from "../forms.js";
import { dropCall } from "../pages/lines.js";
import { canChangeEntity, canChangeMembers, store, subscribeTo, unassigned } from "../store.js";
import { ChannelPicker } from "./channel_picker.js";
import { showUserDialog } from "./editors.js";
import {
  confirmRightChanges,
  createSourceFields,
  describeChange,
  describeChannels,
  isRetainedByDefault,
  listNames,
  listNonCrewNames,
  listUnselectedNames,
  needsSource,
  planMove,
  selectLeaving,
  selectMoving,
} from "./memberships.js";

/** @typedef {import("./memberships.js").Membership} Membership */

/** @type {(membership: Membership) => string} */
export const getMembershipKey = ({ user, channel }) => `${channel.id}/${user.id}`;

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
  /** It has no shortcut key, because a dropped call cannot be undone. */
  #dropButton = createButton(
    "Drop call",
    () => {
      this.#listCallers().forEach((name) => dropCall(name, this.#baseVersion));
      this.clearAll();
    },
    "danger",
  );
  toolbar = createElement(
    "div",
    { className: "actions", role: "toolbar", hidden: true },
    this.#label,
    createRow(...Object.values(this.buttons), this.#dropButton),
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
    this.#dropButton.hidden = this.#listCallers().length === 0;
    this.buttons.d.disabled = names.length !== 1;
    const forbidden = [...this.memberships.values()].filter(({ channel }) => !canChangeMembers(channel));
    const canLeave = forbidden.length < this.memberships.size && forbidden.every(isRetainedByDefault);
    this.buttons.m.disabled = this.buttons.l.disabled = !canLeave;
    const count = `${names.length.toLocaleString()} selected${hiddenCount ? `, ${hiddenCount} not shown` : ""}: `;
    this.#label.replaceChildren(createNameList(names, createElement("strong", {}, count)));
  }

  #listCallers() {
    return listNames([...this.memberships.values()].filter(({ user }) => user.details.line === "caller"));
  }

  #countHidden() {
    return [...this.memberships.values()].filter((membership) => !this.#matchesFilters(membership)).length;
  }

  #listNames() {
    return listNames([...this.memberships.values()]);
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
    const memberships = [...this.memberships.values()];
    /** @type {(changed: Membership[]) => [import("../changes.js").ChangeDescription, object[]]} */
    const buildChange = (changed) => [
      describeChange(verb, changed),
      listNames(changed).map((user) => ({ op: verb.toLowerCase(), user })),
    ];
    const nonCrewNames = new Set(verb === "Mute" ? listNonCrewNames(memberships) : []);
    if (nonCrewNames.size === 0) return this.#submitOperations(...buildChange(memberships));
    const crew = memberships.filter(({ user }) => !nonCrewNames.has(user.name));
    const others = memberships.filter(({ user }) => nonCrewNames.has(user.name));
    const { summary, names } = describeChange("Also mute", others);
    const [crewChange, fullChange] = [crew, memberships].map(buildChange);
    const fields = [
      createNameList(listNames(crew), "This affects ", Infinity),
      createCheckbox(summary, "mutesAll"),
      names && createNameList(names),
      createElement("p", {}, "A muted user cannot talk on any channel, or answer an emergency."),
    ];
    showDialog(crewChange[0].summary, fields, "Mute", ({ mutesAll }) => {
      submitChange(...(mutesAll ? fullChange : crewChange), this.#baseVersion);
      this.clearAll();
    });
  }

  #leaveChannels() {
    const memberships = [...this.memberships.values()].filter(({ channel }) => channel !== unassigned);
    /** @type {(leaving: Membership[]) => [import("../changes.js").ChangeDescription, object[]]} */
    const buildChange = (leaving) => [
      describeChange("Remove", leaving, ` from ${describeChannels(leaving)}`),
      leaving.map(({ user, channel }) => ({ op: "leave", user: user.name, channel: channel.name })),
    ];
    if (!memberships.some(isRetainedByDefault)) return this.#submitOperations(...buildChange(memberships));
    const submitFromDialog = this.#createSubmitter(() => this.#leaveChannels(), isRetainedByDefault);
    const { summary, names } = describeChange("Remove", memberships, " from channels");
    const fields = [
      names && createNameList(names, "This affects ", Infinity),
      ...createSourceFields(memberships),
    ];
    showDialog(summary, fields, "Leave", async (_, data) => {
      const leaving = selectLeaving(memberships, data);
      if (leaving.length === 0) throw new Error("Tick a channel to leave.");
      await submitFromDialog(...buildChange(leaving));
      this.clearAll();
    });
  }

  /**
   * After a conflict, the selection is repeated at the current version, without each user who has lost a
   * selected membership. If that leaves nobody, it has the same users in their current channels.
   * @param {() => void} reopenDialog
   * @param {(membership: Membership) => boolean} needsDialog
   */
  #createSubmitter(reopenDialog, needsDialog = () => true) {
    return createDialogSubmitter(this.#baseVersion, () => {
      const departedUserIds = new Set();
      const remaining = [...this.memberships.values()].flatMap((old) => {
        const user = store.users.get(old.user.id);
        const channel = old.channel === unassigned ? unassigned : store.channels.get(old.channel.id);
        if (user && channel?.members.has(user)) return { ...old, user, channel };
        departedUserIds.add(old.user.id);
        return [];
      });
      const staying = remaining.filter(({ user }) => !departedUserIds.has(user.id));
      const current = staying.length
        ? staying
        : [...store.sortedChannels, unassigned].flatMap((channel) =>
            [...channel.members]
              .filter(({ id }) => departedUserIds.has(id))
              .map((user) => ({ user, channel })),
          );
      this.clearAll();
      this.toggleAll(current);
      if ([...this.memberships.values()].some(needsDialog)) reopenDialog();
    });
  }

  /** @param {"Move" | "Join"} verb */
  #chooseChannel(verb) {
    const picker = new ChannelPicker();
    const submitFromDialog = this.#createSubmitter(() => this.#chooseChannel(verb));
    const memberships = [...this.memberships.values()];
    const [affected, unselected] = [createElement("div", {}), createElement("div", {})];
    const fields = [
      ...picker.fields,
      affected,
      ...(verb === "Join"
        ? [createCheckbox("Listen only", "listenOnly")]
        : [...createSourceFields(memberships), unselected]),
    ];
    const closing = showDialog(verb, fields, verb, async ({ listenOnly }, data) => {
      const to = picker.getChannel();
      if (verb === "Join") await requireConfirmation(confirmRightChanges(memberships, to, !!listenOnly));
      const operations =
        verb === "Move"
          ? planMove(memberships, selectLeaving(memberships, data), to)
          : listNames(memberships).map((user) => ({
              op: "join",
              user,
              channel: to.name,
              listen_only: !!listenOnly,
            }));
      const changedNames = new Set(operations.map(({ user }) => user));
      const changed = memberships.filter(({ user }) => changedNames.has(user.name));
      if (needsSource(memberships, changedNames, to))
        throw new Error("Tick a channel to leave, or use Join.");
      const remainingNames = verb === "Move" ? listUnselectedNames(memberships) : undefined;
      const description = { ...describeChange(verb, changed, ` to ${to.name}`), remainingNames };
      if (operations.length > 0) await submitFromDialog(description, operations);
      this.clearAll();
    });
    const form = /** @type {HTMLFormElement} */ (affected.closest("form"));
    function renderNames() {
      const changed = verb === "Move" ? selectMoving(memberships, new FormData(form)) : memberships;
      const { summary, names = [] } = describeChange(verb, changed.length ? changed : memberships);
      setDialogTitle(form, summary);
      affected.replaceChildren(createNameList(names, "This affects ", Infinity));
      unselected.replaceChildren(createNameList(listUnselectedNames(memberships), "Not moved: ", Infinity));
    }
    const controller = new AbortController();
    subscribeTo("routes", renderNames, controller.signal);
    closing.then(() => controller.abort());
    form.addEventListener("input", renderNames);
    renderNames();
  }
}
