// One channel and its members.

import { canChange } from "../api.js";
import { createBadge, createButton, createElement, reconcileChildren, setText } from "../dom.js";
import { compareNames, countOnlineMembers, store, unassigned } from "../store.js";
import { showChannelDialog } from "./editors.js";
import { getMembershipKey } from "./selection.js";

/** @typedef {import("../store.js").User} User */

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

export class Card {
  #title = createElement("div", "row");
  #summary = createElement("p", "secondary");
  #list = createElement("div", "members");
  #moreButton = createButton(
    "",
    () => {
      this.#limit += MEMBER_PAGE_SIZE;
      this.renderRoutes(this.#channel, this.#users);
    },
    "link more",
  );
  element = createElement("section", "card", this.#title, this.#summary, this.#list, this.#moreButton);
  #limit = INITIAL_MEMBER_COUNT;
  #channel = unassigned;
  #titleKey = "";
  /** @type {User[]} */
  #users = [];
  /** @type {User[]} */
  #shownUsers = [];
  /** @type {WeakMap<User, HTMLButtonElement>} */
  #rows = new WeakMap();
  /** @type {User | undefined} */
  #anchor;
  #selection;

  /** @param {import("./selection.js").Selection} selection */
  constructor(selection) {
    this.#selection = selection;
  }

  /**
   * @param {import("../store.js").Channel} channel
   * @param {User[]} users The members that match the filters.
   */
  renderRoutes(channel, users) {
    this.#channel = channel;
    this.#users = users;
    this.#shownUsers = selectFirstUsers(users, this.#limit);
    const titleKey = [channel.name, channel.priority, channel.safetyCritical].join();
    if (titleKey !== this.#titleKey) {
      this.#titleKey = titleKey;
      this.element.ariaLabel = channel.name;
      const nameButton = createButton(channel.name, () => this.#toggleUsers(this.#users), "link title");
      nameButton.title = "Select all members";
      this.#title.replaceChildren(
        nameButton,
        channel.priority ? createBadge("Priority", "accent") : "",
        channel.safetyCritical ? createBadge("Safety-critical", "warning") : "",
        canChange() && channel !== unassigned
          ? createButton("Edit", () => showChannelDialog(this.#channel), "link edit")
          : "",
      );
    }
    this.renderPresence();
  }

  renderPresence() {
    const channel = this.#channel;
    const shown = this.#shownUsers;
    const omittedCount = this.#users.length - shown.length;
    reconcileChildren(
      this.#list,
      shown.map((user) => this.#renderRow(user)),
    );
    const onlineCount = countOnlineMembers(channel);
    const isAtRisk =
      channel.safetyCritical &&
      onlineCount > 0 &&
      [...channel.members].some(({ id }) => store.presence.get(id)?.deviceFault !== "");
    this.element.classList.toggle("at-risk", isAtRisk);
    const site = channel.site === null ? "All sites" : store.sites[channel.site];
    setText(this.#summary, `${site} · ${onlineCount} of ${channel.members.size} online`);
    // Omitted talkers get no row, because a changing height would move other rows under the pointer.
    const talkers = this.#users.filter(
      (user) =>
        !user.muted && store.presence.get(user.id)?.talkChannel === channel.id && !shown.includes(user),
    );
    const names = talkers.map((user) => user.name).join(", ");
    this.#moreButton.hidden = omittedCount === 0;
    this.#moreButton.classList.toggle("success", talkers.length > 0);
    setText(this.#moreButton, `${omittedCount} more${names && ` · ${names} talking`}`);
  }

  /** @param {User[]} users */
  #toggleUsers(users) {
    if (canChange()) this.#selection.toggleAll(users.map((user) => ({ user, channel: this.#channel })));
  }

  /**
   * @param {User} user
   * @param {boolean} isRange Extends the selection from the row that was clicked last.
   */
  #handleRowClick(user, isRange) {
    const anchor = isRange && this.#anchor && this.#shownUsers.includes(this.#anchor) ? this.#anchor : user;
    const indexes = [anchor, user].map((end) => this.#shownUsers.indexOf(end));
    this.#anchor = user;
    this.#toggleUsers(this.#shownUsers.slice(Math.min(...indexes), Math.max(...indexes) + 1));
  }

  /** @param {User} user */
  #renderRow(user) {
    const channel = this.#channel;
    let row = this.#rows.get(user);
    if (!row) {
      row = createElement(
        "button",
        { className: "member", onclick: (event) => this.#handleRowClick(user, event.shiftKey) },
        createElement("span", "name"),
        createElement("span", "state"),
      );
      this.#rows.set(user, row);
    }
    setText(row.children[0], user.name);
    const presence = store.presence.get(user.id);
    const states = [
      !presence && "offline",
      user.muted ? "muted" : presence?.talkChannel === channel.id && "talking",
      presence?.deviceFault,
      presence?.poorLink && "poor link",
      user.listenOnly.includes(channel.id) && "listens",
    ]
      .filter(Boolean)
      .join(", ");
    if (row.dataset.state !== states) setText(row.children[1], (row.dataset.state = states));
    const isSelected = String(this.#selection.memberships.has(getMembershipKey({ user, channel })));
    if (row.ariaPressed !== isSelected) row.ariaPressed = isSelected;
    return row;
  }
}
