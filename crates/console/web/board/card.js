// One channel and its members.

import { canChange } from "../api.js";
import { createBadge, createButton, createElement, reconcileChildren, setText } from "../dom.js";
import { compareNames, countOnlineMembers, store, unassigned } from "../store.js";
import { showChannelDialog } from "./editors.js";
import { getMembershipKey } from "./selection.js";

/** @typedef {import("../store.js").User} User */

const INITIAL_MEMBER_COUNT = 8;
const MEMBER_PAGE_SIZE = 200;

export class Card {
  #title = createElement("div", "row");
  #summary = createElement("p", "secondary");
  #list = createElement("div", "members");
  #moreButton = createButton(
    "",
    () => {
      this.#limit += MEMBER_PAGE_SIZE;
      this.renderPresence();
    },
    "link more",
  );
  element = createElement("section", "card", this.#title, this.#summary, this.#list, this.#moreButton);
  #limit = INITIAL_MEMBER_COUNT;
  #channel = unassigned;
  #titleKey = "";
  /** @type {User[]} */
  #users = [];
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
    this.#users = users.sort(compareNames);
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
    const shown = this.#users.slice(0, this.#limit);
    const omitted = this.#users.slice(this.#limit);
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
    const talkers = omitted.filter(
      (user) => !user.muted && store.presence.get(user.id)?.talkChannel === channel.id,
    );
    const names = talkers.map((user) => user.name).join(", ");
    this.#moreButton.hidden = omitted.length === 0;
    this.#moreButton.classList.toggle("success", talkers.length > 0);
    setText(this.#moreButton, `${omitted.length} more${names && ` · ${names} talking`}`);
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
    const anchor = isRange && this.#anchor && this.#users.includes(this.#anchor) ? this.#anchor : user;
    const indexes = [anchor, user].map((end) => this.#users.indexOf(end));
    this.#anchor = user;
    this.#toggleUsers(this.#users.slice(Math.min(...indexes), Math.max(...indexes) + 1));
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
