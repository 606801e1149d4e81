// The live board: filters, channel cards, and keyboard control.

import { canChange } from "../api.js";
import { Card } from "../board/card.js";
import { showChannelDialog, showUserDialog } from "../board/editors.js";
import { Selection } from "../board/selection.js";
import { StateFilter } from "../board/state_filter.js";
import { createButton, createElement, createRow, reconcileChildren } from "../dom.js";
import { foldCase, hasExactName, store, subscribeTo, unassigned } from "../store.js";

/** Cards are rendered as the page scrolls, this many at a time. */
const CARD_PAGE_SIZE = 12;

// The filters keep their values while another page is open.
const search = createElement("input", {
  type: "search",
  placeholder: "Search people and channels  ( / )",
  ariaLabel: "Search",
});
const siteFilter = createElement("select", { ariaLabel: "Site" });
const stateFilter = new StateFilter();

/** @param {string} text */
export function showOnBoard(text) {
  search.value = text;
  siteFilter.value = "";
  stateFilter.selectState(0);
  location.hash = "board";
}

/** @param {AbortSignal} signal */
export function createBoardPage(signal) {
  const grid = createElement("div", "cards");
  const end = createElement("p", "secondary end");
  /** @type {Map<number, Card>} */
  let cards = new Map();
  let cardLimit = CARD_PAGE_SIZE;
  const selection = new Selection(renderPresence);

  /** @param {number} limit */
  function findGroups(limit) {
    const text = foldCase(search.value);
    const site = siteFilter.value ? Number(siteFilter.value) : null;
    const groups = [];
    for (const channel of [...store.sortedChannels, unassigned]) {
      const hasText = channel.searchText.includes(text);
      const hasSite = site === null || channel.site === site;
      const users = [...channel.members].filter(
        (user) =>
          (hasText || user.searchText.includes(text)) &&
          (hasSite || (store.presence.get(user.id)?.site ?? user.site) === site) &&
          stateFilter.includesUser(user),
      );
      if (users.length > 0 || (hasText && hasSite && !stateFilter.isActive && channel !== unassigned))
        groups.push({ channel, users });
      if (groups.length === limit) break;
    }
    return groups;
  }

  function renderCards() {
    cards = new Map(
      findGroups(cardLimit).map(({ channel, users }) => {
        const card = cards.get(channel.id) ?? new Card(selection);
        card.renderRoutes(channel, users);
        return [channel.id, card];
      }),
    );
    reconcileChildren(
      grid,
      [...cards.values()].map((card) => card.element),
    );
    const emptyText =
      store.users.size + store.channels.size
        ? "Nothing matches."
        : "No users or channels yet. Add them here, or import a roster.";
    end.textContent = cards.size === 0 && store.isLive ? emptyText : "";
    // Observing again reports the current intersection, so the cards fill a tall screen.
    observer.disconnect();
    if (cards.size === cardLimit) observer.observe(end);
  }

  function renderRoutes() {
    const sites = [["", "All sites"], ...Object.entries(store.sites)];
    if (siteFilter.length !== sites.length)
      siteFilter.replaceChildren(...sites.map(([id, name]) => new Option(name, id)));
    renderCards();
  }

  function renderPresence() {
    if (stateFilter.isActive) renderCards();
    else cards.forEach((card) => card.renderPresence());
  }

  /** An exact name excludes partial matches, so "Crane 1" does not also select Crane 10. */
  function selectMatches() {
    const text = foldCase(search.value);
    const matches = findGroups(Infinity).flatMap(({ channel, users }) =>
      users.map((user) => ({ user, channel })),
    );
    const exactMatches = matches.filter(({ user, channel }) =>
      [user, channel].some((entity) => hasExactName(entity, text)),
    );
    selection.toggleAll(exactMatches.length ? exactMatches : matches);
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (
      event.ctrlKey ||
      event.metaKey ||
      event.altKey ||
      document.querySelector("dialog") ||
      event.target instanceof HTMLSelectElement
    )
      return;
    const shortcut = event.key.length === 1 ? event.key.toLowerCase() : event.key;
    const isSearching = event.target === search;
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      /** @type {HTMLElement[]} */
      const stops = [
        search,
        .../** @type {NodeListOf<HTMLElement>} */ (grid.querySelectorAll(".title, .member")),
      ];
      stops[stops.findIndex((stop) => stop === event.target) + (event.key === "ArrowDown" ? 1 : -1)]?.focus();
    } else if (isSearching && event.key === "Enter" && search.value.trim() && canChange()) {
      selectMatches();
      search.blur();
    } else if (!isSearching && event.key === "/") {
      search.select();
      search.focus();
    } else if (!isSearching && !selection.toolbar.hidden && shortcut in selection.buttons) {
      selection.buttons[shortcut].click();
    } else {
      return;
    }
    event.preventDefault();
  }

  const observer = new IntersectionObserver(([entry]) => {
    if (!entry.isIntersecting) return;
    cardLimit += CARD_PAGE_SIZE;
    renderCards();
  });
  const scroller = createElement("div", "scroller", grid, end);
  const filters = createRow(
    search,
    siteFilter,
    canChange() && createButton("Add user", () => showUserDialog()),
    canChange() && createButton("Add channel", () => showChannelDialog()),
    stateFilter.element,
  );
  filters.oninput = () => {
    scroller.scrollTop = 0;
    cardLimit = CARD_PAGE_SIZE;
    renderCards();
  };
  document.addEventListener("keydown", handleKey, { signal });
  subscribeTo("routes", renderRoutes, signal);
  subscribeTo("presence", renderPresence, signal);
  // Counting visits every user, so it follows the status, which comes once a second.
  subscribeTo("status", () => stateFilter.renderCounts(), signal);
  renderRoutes();
  stateFilter.renderCounts();
  return [filters, scroller, selection.toolbar];
}
