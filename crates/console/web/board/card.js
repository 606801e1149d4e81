// One channel and its members.

import { createBadge, createButton, createElement, setText } from "../dom.js";
import { LiveList } from "../live_list.js";
import { releaseLayout } from "../pointer.js";
import { canChangeEntity, compareNames, countOnlineMembers, store, unassigned } from "../store.js";
import { showChannelDialog } from "./editors.js";
import { describePatch, showPatchDialog } from "./patch_dialog.js";
import { listMembersAtRisk } from "./risk.js";
import { getMembershipKey } from "./selection.js";

/** @typedef {import("../store.js").User} User */
/** @typedef {{channel: import("../store.js").Channel, users: User[]}} Group The members that match the filters. */

const INITIAL_MEMBER_COUNT = 8;
const MEMBER_PAGE_SIZE = 200;

/**
 * Returns the first `count` of `users` by name. A card can hold thousands, and shows few.
 * @param {User[]} users
 * @param {number} count
 */
function selectFirstUsers(users, count) {
  const first = users.slice(0, count).sort(compareNames);
  for (const user of users.slice(count)) {
    if (compareNames(user, first[count - 1]) < 0) first.push(user);
    if (first.length === 2 * count) first.sort(compareNames).splice(count);
  }
  return first.sort(compareNames).slice(0, count);
}

/** @param {import("../store.js").Channel} channel */
const silencesPages = (channel) =>
  [channel, ...channel.patches.map((id) => store.channels.get(id))].some(
    (other) => other?.safetyCritical && !other.allowsPages,
  );

export class Card {
  #title = createElement("div", "row");
  #summary = createElement("p", "secondary");
  #members = new LiveList(createElement("div", "members"), {
    getKey: (/** @type {User} */ user) => user.id,
    createRow: () => this.#createRow(),
  });
  #moreButton = createElement("button", { className: "link more", onclick: () => this.#showMoreMembers() });
  element = createElement(
    "section",
    "card",
    this.#title,
    this.#summary,
    this.#members.element,
    this.#moreButton,
  );
  #limit = INITIAL_MEMBER_COUNT;
  /** @type {Group} */
  #group = { channel: unassigned, users: [] };
  #titleKey = "";
  /** @type {User[]} */
  #firstUsers = [];
  /** @type {WeakMap<Element, User>} */
  #usersByRow = new WeakMap();
  /** @type {Element | undefined} */
  #lastClickedRow;
  #selection;

  /** @param {import("./selection.js").Selection} selection */
  constructor(selection) {
    this.#selection = selection;
  }

  /** @param {Group} group */
  renderItem(group) {
    if (group !== this.#group) this.#firstUsers = selectFirstUsers(group.users, this.#limit);
    this.#group = group;
    this.#renderTitle();
    this.#renderMembers();
  }

  #renderTitle() {
    const { channel } = this.#group;
    const isUnsupervised = store.status?.problems.some(
      ({ kind, subject }) => kind === "unsupervised" && subject === channel.name,
    );
    const titleKey = [
      channel.name,
      channel.site,
      channel.priority,
      channel.safetyCritical,
      channel.recorded,
      channel.evacuation,
      describePatch(channel),
      isUnsupervised,
    ].join();
    if (titleKey === this.#titleKey) return;
    this.#titleKey = titleKey;
    this.element.ariaLabel = channel.name;
    const nameButton = createButton(channel.name, () => this.#toggleUsers(this.#group.users), "link title");
    nameButton.title = "Select all members";
    this.#title.replaceChildren(
      nameButton,
      channel.priority ? createBadge(channel.evacuation ? "Evacuation" : "Priority", "accent") : "",
      channel.safetyCritical ? createBadge("Safety-critical", "warning") : "",
      isUnsupervised ? createBadge("Not supervised", "danger") : "",
      channel.recorded ? createBadge("Recorded") : "",
      channel.patches.length ? createBadge(describePatch(channel), "accent patch") : "",
      ...(canChangeEntity(channel) && channel !== unassigned
        ? [
            createButton("Edit", () => showChannelDialog(this.#group.channel), "link edit"),
            createButton("Patch", () => showPatchDialog(this.#group.channel), "link edit"),
          ]
        : []),
    );
  }

  #renderMembers() {
    const { channel, users } = this.#group;
    const usersAtRisk = new Set(listMembersAtRisk(channel));
    const extraUsers = usersAtRisk.size ? users.filter((user) => usersAtRisk.has(user)) : [];
    const shown = new Set([...this.#firstUsers, ...selectFirstUsers(extraUsers, MEMBER_PAGE_SIZE)]);
    this.#members.renderItems([...shown]);
    this.element.classList.toggle("at-risk", usersAtRisk.size > 0);
    const site = channel.site === null ? "All sites" : store.sites[channel.site];
    setText(this.#summary, `${site} · ${countOnlineMembers(channel)} of ${channel.members.size} online`);
    // Omitted talkers get no row, because the card's height would change with every burst.
    const talkers = users.filter(
      (user) => !user.muted && store.presence.get(user.id)?.talkChannel === channel.id && !shown.has(user),
    );
    const names = talkers.map((user) => user.name).join(", ");
    this.#moreButton.hidden = users.length === shown.size;
    this.#moreButton.classList.toggle("success", talkers.length > 0);
    setText(this.#moreButton, `${users.length - shown.size} more${names && ` · ${names} talking`}`);
  }

  #showMoreMembers() {
    const firstNewIndex = this.#limit;
    this.#limit += MEMBER_PAGE_SIZE;
    releaseLayout();
    this.renderItem({ ...this.#group });
    /** @type {HTMLElement | undefined} */ (this.#members.element.children[firstNewIndex])?.focus();
  }

  /** @param {User[]} users */
  #toggleUsers(users, isExplicit = false) {
    this.#selection.toggleAll(users.map((user) => ({ user, channel: this.#group.channel, isExplicit })));
  }

  /**
   * @param {Element} row
   * @param {boolean} isRange Extends the selection from the row that was clicked last.
   */
  #handleRowClick(row, isRange) {
    const rows = [...this.#members.element.children];
    const firstRow = isRange && this.#lastClickedRow?.isConnected ? this.#lastClickedRow : row;
    const indexes = [firstRow, row].map((end) => rows.indexOf(end));
    this.#lastClickedRow = row;
    const range = rows.slice(Math.min(...indexes), Math.max(...indexes) + 1);
    this.#toggleUsers(
      range.flatMap((element) => this.#usersByRow.get(element) ?? []),
      range.length === 1,
    );
  }

  /** @returns {import("../live_list.js").Row<User>} */
  #createRow() {
    const element = createElement(
      "button",
      "member",
      createElement("span", "name"),
      createElement("span", "state"),
    );
    element.onclick = (event) => this.#handleRowClick(element, event.shiftKey);
    return { element, renderItem: (user) => this.#renderRow(element, user) };
  }

  /**
   * @param {HTMLElement} row
   * @param {User} user
   */
  #renderRow(row, user) {
    const { channel } = this.#group;
    this.#usersByRow.set(row, user);
    if (row.title !== user.name) setText(row.children[0], (row.title = user.name));
    const presence = store.presence.get(user.id);
    const states = [
      user.details.line,
      !presence && user.details.line !== "telephone" && "offline",
      user.muted ? "muted" : presence?.talkChannel === channel.id && "talking",
      user.details.call_with && `call with ${store.users.get(user.details.call_with)?.name}`,
      user.isBrowser && "browser",
      presence?.deviceFault,
      presence?.poorLink && "poor link",
      presence?.lostLink,
      presence?.powerSave && "power save",
      user.listenOnly.includes(channel.id)
        ? "listens"
        : user.hasPage && silencesPages(channel) && "phone only listens",
    ];
    const state = channel.members.has(user) ? states.filter(Boolean).join(", ") : "left";
    if (row.dataset.state !== state) setText(row.children[1], (row.dataset.state = state));
    const isSelected = String(this.#selection.memberships.has(getMembershipKey({ user, channel })));
    if (row.ariaPressed !== isSelected) row.ariaPressed = isSelected;
  }
}
