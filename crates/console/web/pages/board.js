// The live board: filters, channel cards, and keyboard control.

import { canChange } from "../api.js";
import { Card, compareNames, reconcileChildren } from "../board/card.js";
import { showChannelDialog, showUserDialog } from "../board/editors.js";
import { Selection } from "../board/selection.js";
import { createButton, createElement, createRow, formatCount } from "../dom.js";
import { foldCase, store, subscribeTo, unassigned } from "../store.js";

/** Cards are rendered as the page scrolls, this many at a time. */
const CARD_PAGE_SIZE = 12;

/** @type {Record<string, ((user: import("../store.js").User) => unknown) | null>} */
const STATE_FILTERS = {
  Everyone: null,
  Talking: (user) => store.presence.get(user.id)?.talkChannel,
  Online: (user) => store.presence.has(user.id),
  Offline: (user) => !store.presence.has(user.id),
  Muted: (user) => user.muted,
  "Poor link": (user) => store.presence.get(user.id)?.poorLink,
};

// The filters keep their values while another page is open.
const search = createElement("input", {
  type: "search",
  placeholder: "Search people and channels  ( / )",
  ariaLabel: "Search",
});
const siteFilter = createElement("select", { ariaLabel: "Site" });
const stateFilter = createElement(
  "select",
  { ariaLabel: "State" },
  ...Object.keys(STATE_FILTERS).map((name) => new Option(name)),
);

/** @param {AbortSignal} signal */
export function createBoardPage(signal) {
  const totals = createElement("p", { className: "secondary", id: "totals" });
  const grid = createElement("div", "cards");
  const end = createElement("p", "secondary end");
  /** @type {Map<number, Card>} */
  let cards = new Map();
  let cardLimit = CARD_PAGE_SIZE;
  let sortedChannels = [unassigned];
  const selection = new Selection(renderPresence);

  /** @param {number} limit */
  function findGroups(limit) {
    const text = foldCase(search.value);
    const site = siteFilter.value ? Number(siteFilter.value) : null;
    const hasState = STATE_FILTERS[stateFilter.value];
    const groups = [];
    for (const channel of sortedChannels) {
      const hasText = channel.searchText.includes(text);
      const hasSite = site === null || channel.site === site;
      const users = [...channel.members].filter(
        (user) =>
          (hasText || user.searchText.includes(text)) &&
          (hasSite || (store.presence.get(user.id)?.site ?? user.site) === site) &&
          (!hasState || hasState(user)),
      );
      if (users.length > 0 || (hasText && hasSite && !hasState && channel !== unassigned))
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
    sortedChannels = [...[...store.channels.values()].sort(compareNames), unassigned];
    renderCards();
    renderTotals();
  }

  function renderPresence() {
    if (STATE_FILTERS[stateFilter.value]) renderCards();
    else cards.forEach((card) => card.renderPresence());
    renderTotals();
  }

  function renderTotals() {
    const talkingCount = [...store.presence.values()].filter((presence) => presence.talkChannel).length;
    totals.textContent = [
      formatCount(store.channels.size, "channel"),
      formatCount(store.users.size, "user"),
      `${store.presence.size.toLocaleString()} online`,
      `${talkingCount} talking`,
    ].join(" · ");
  }

  /** An exact name excludes partial matches, so "Crane 1" does not also select Crane 10. */
  function selectMatches() {
    const text = foldCase(search.value);
    const matches = findGroups(Infinity).flatMap(({ channel, users }) =>
      users.map((user) => ({ user, channel })),
    );
    const exactMatches = matches.filter(({ user, channel }) =>
      [user, channel].some(({ searchText }) => searchText.split("\n").includes(text)),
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
    } else if (!isSearching && !selection.toolbar.hidden && event.key in selection.buttons) {
      selection.buttons[event.key].click();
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
    stateFilter,
    canChange() && createButton("Add user", () => showUserDialog()),
    canChange() && createButton("Add channel", () => showChannelDialog()),
  );
  filters.oninput = () => {
    scroller.scrollTop = 0;
    cardLimit = CARD_PAGE_SIZE;
    renderCards();
  };
  document.addEventListener("keydown", handleKey, { signal });
  subscribeTo("routes", renderRoutes, signal);
  subscribeTo("presence", renderPresence, signal);
  renderRoutes();
  return [filters, totals, scroller, selection.toolbar];
}
