// One button per user state, with the number of users in it.

import { createButton, createElement, setText } from "../dom.js";
import { store } from "../store.js";

/** @typedef {(user: import("../store.js").User, presence?: import("../store.js").Presence, channelId?: number) => unknown} Predicate */

/** @type {{name: string, tone?: string, isTransient?: boolean, hasState: Predicate}[]} */
const STATES = [
  { name: "Everyone", hasState: () => true },
  { name: "Online", hasState: (_, presence) => presence },
  { name: "Offline", hasState: (_, presence) => !presence },
  {
    name: "Talking",
    tone: "success",
    isTransient: true,
    hasState: (user, presence, channelId) =>
      !user.muted && presence?.talkChannel && presence.talkChannel === (channelId ?? presence.talkChannel),
  },
  { name: "Muted", tone: "danger", hasState: (user) => user.muted },
  { name: "Poor link", tone: "warning", hasState: (_, presence) => presence?.poorLink },
  { name: "Device fault", tone: "danger", hasState: (_, presence) => presence?.deviceFault },
  { name: "One link down", tone: "warning", hasState: (_, presence) => presence?.lostLink },
  { name: "Power save", tone: "warning", hasState: (_, presence) => presence?.powerSave },
];

export class StateFilter {
  #selected = STATES[0];
  #counts = STATES.map(() => createElement("strong", {}, "0"));
  #buttons = STATES.map((state, index) => {
    const button = createButton(`${state.name} `, () => this.selectState(index));
    button.append(this.#counts[index]);
    return button;
  });
  element = createElement(
    "div",
    { className: "row states", role: "group", ariaLabel: "State" },
    ...this.#buttons,
  );

  constructor() {
    this.selectState(0);
  }

  get isActive() {
    return this.#selected !== STATES[0];
  }

  get isTransient() {
    return !!this.#selected.isTransient;
  }

  /**
   * Dispatches an `input` event, as a form control does.
   * @param {number} selectedIndex
   */
  selectState(selectedIndex) {
    this.#selected = STATES[selectedIndex];
    this.#buttons.forEach((button, index) => (button.ariaCurrent = index === selectedIndex ? "true" : null));
    this.element.dispatchEvent(new Event("input", { bubbles: true }));
  }

  /**
   * @param {import("../store.js").User} user
   * @param {import("../store.js").Channel} channel
   */
  includesUser(user, channel) {
    return !this.isActive || !!this.#selected.hasState(user, store.presence.get(user.id), channel.id);
  }

  /** @param {import("../store.js").User[]} users */
  renderCounts(users) {
    const presences = users.map((user) => store.presence.get(user.id));
    STATES.forEach(({ hasState, tone = "" }, index) => {
      const count = users.filter((user, userIndex) => hasState(user, presences[userIndex])).length;
      setText(this.#counts[index], count.toLocaleString());
      this.#counts[index].className = count ? tone : "";
    });
  }
}
