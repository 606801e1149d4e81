// A text field with the matching channels below it.

import { createButton, createElement, moveFocus } from "../dom.js";
import { canChangeMembers, countOnlineMembers, foldCase, hasExactName, store } from "../store.js";

const MAX_MATCH_COUNT = 6;

export class ChannelPicker {
  #input = createElement("input", { name: "name", required: true, autocomplete: "off" });
  #list = createElement("div", "matches");
  fields = [createElement("label", {}, "To channel", this.#input), this.#list];

  constructor() {
    this.#input.oninput = () => this.#renderMatches();
    this.#input.onkeydown = this.#list.onkeydown = (event) =>
      moveFocus(event, [this.#input, ...this.#list.children]);
    this.#renderMatches();
  }

  /** Only a whole name selects a channel, so that "Crane 2" never means Crane 20. */
  getChannel() {
    const matches = this.#findMatches();
    const [first, text] = [matches[0], foldCase(this.#input.value)];
    const isOwnName = first && foldCase(first.name) === text;
    const exactCount = matches.filter((channel) => hasExactName(channel, text)).length;
    if (isOwnName || exactCount === 1) return first;
    const forbidden = store.sortedChannels.find(
      (channel) => hasExactName(channel, text) && !canChangeMembers(channel),
    );
    if (forbidden) throw new Error(`Channel "${forbidden.name}" is outside the sites that you may change.`);
    throw new Error(`No channel is named "${this.#input.value}". Select one from the list.`);
  }

  /** Exact matches come first. */
  #findMatches() {
    const text = foldCase(this.#input.value);
    /** @type {(channel: import("../store.js").Channel) => number} */
    const getRank = (channel) => (hasExactName(channel, text) ? Number(foldCase(channel.name) !== text) : 2);
    const matches = store.sortedChannels.filter(
      (channel) => channel.searchText.includes(text) && canChangeMembers(channel),
    );
    return matches.toSorted((left, right) => getRank(left) - getRank(right));
  }

  #renderMatches() {
    const matches = this.#findMatches().slice(0, MAX_MATCH_COUNT);
    const buttons = matches.map((channel) => {
      const button = createButton(channel.name, () => {
        this.#input.value = channel.name;
        this.#input.focus();
        this.#renderMatches();
      });
      const site = channel.site === null ? "All sites" : store.sites[channel.site];
      button.append(createElement("span", "secondary", `${site} · ${countOnlineMembers(channel)} online`));
      return button;
    });
    this.#list.replaceChildren(...buttons);
  }
}
