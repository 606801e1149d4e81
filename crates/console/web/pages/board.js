// The live board: filters, channel cards, and keyboard control.

import { canChange } from "../api.js";
import { Card } from "../board/card.js";
import { showChannelDialog, showUserDialog } from "../board/editors.js";
import { listMembersAtRisk } from "../board/risk.js";
import { getMembershipKey, Selection } from "../board/selection.js";
import { StateFilter } from "../board/state_filter.js";
import { createButton, createCheckbox, createElement, createRow, moveFocus } from "../dom.js";
import { LiveList } from "../live_list.js";
import {
  countOnlineMembers,
  foldCase,
  hasExactName,
  hasNumber,
  store,
  subscribeTo,
  unassigned,
} from "../store.js";

/** @typedef {import("../board/card.js").Group} Group */

/** Cards are rendered as the page scrolls, this many at a time. */
const CARD_PAGE_SIZE = 12;
/** Hundreds of tiles are too many to render for each presence update. */
const TILE_INTERVAL_MS = 200;
/** A board with more channels opens on those that are in use. */
const MAX_UNFILTERED_CHANNEL_COUNT = 100;

// The filters keep their values while another page is open.
const search = createElement("input", {
  type: "search",
  placeholder: `Search people and channels${matchMedia("(pointer: coarse)").matches ? "" : "  ( / )"}`,
  ariaLabel: "Search",
});
const siteFilter = createElement("select", { ariaLabel: "Site" });
const stateFilter = new StateFilter();
const idleFilter = createCheckbox("Show channels with nobody online", "idle");

/** A search, and a state other than Everyone, look in every channel. */
const canHideIdleChannels = () =>
  store.channels.size > MAX_UNFILTERED_CHANNEL_COUNT &&
  store.presence.size > 0 &&
  !search.value &&
  !stateFilter.isActive;

/** @type {(channel: import("../store.js").Channel) => boolean} A crew that is wholly lost is not idle. */
const isIdle = (channel) => !countOnlineMembers(channel) && !listMembersAtRisk(channel).length;

/** @param {string} text */
export function showOnBoard(text) {
  search.value = text;
  siteFilter.value = "";
  stateFilter.selectState(0);
  location.hash = "board";
}

/**
 * Applies the search text and the site filter to `channel`.
 * @param {import("../store.js").Channel} channel
 */
function matchChannel(channel, text = foldCase(search.value), siteId = siteFilter.value) {
  const site = siteId ? Number(siteId) : null;
  const hasText = channel.searchText.includes(text);
  const hasSite = site === null || channel.site === site;
  /** @type {(user: import("../store.js").User) => boolean} */
  const includesUser = (user) =>
    (hasText || user.searchText.includes(text) || hasNumber(user, text)) &&
    (hasSite || (store.presence.get(user.id)?.site ?? user.site) === site);
  return { isMatch: hasText && hasSite, includesUser };
}

/** @param {number} limit */
function findGroups(limit) {
  const [text, siteId] = [foldCase(search.value), siteFilter.value];
  const groups = [];
  const hidesIdleChannels = canHideIdleChannels() && !idleFilter.querySelector("input")?.checked;
  for (const channel of [...store.sortedChannels, unassigned]) {
    if (hidesIdleChannels && isIdle(channel)) continue;
    const { isMatch, includesUser } = matchChannel(channel, text, siteId);
    const users = [...channel.members].filter(
      (user) => includesUser(user) && stateFilter.includesUser(user, channel),
    );
    if (users.length > 0 || (isMatch && !stateFilter.isActive && channel !== unassigned))
      groups.push({ channel, users });
    if (groups.length === limit) break;
  }
  return groups;
}

/** Counts the users that the site filter shows. */
function renderCounts() {
  if (!siteFilter.value) return stateFilter.renderCounts([...store.users.values()]);
  const users = [...store.sortedChannels, unassigned].flatMap((channel) =>
    [...channel.members].filter(matchChannel(channel, "").includesUser),
  );
  stateFilter.renderCounts([...new Set(users)]);
}

function renderSites() {
  const sites = [["", "All sites"], ...Object.entries(store.sites)];
  const { options, value } = siteFilter;
  if (String([...options].map((option) => [option.value, option.textContent])) !== String(sites))
    siteFilter.replaceChildren(...sites.map(([id, name]) => new Option(name, id, false, id === value)));
}

/** @param {AbortSignal} signal */
export function createBoardPage(signal) {
  const end = createElement("p", "secondary end");
  let cardLimit = CARD_PAGE_SIZE;
  const selection = new Selection(
    renderPresence,
    ({ user, channel }) =>
      matchChannel(channel).includesUser(user) &&
      (stateFilter.isTransient || stateFilter.includesUser(user, channel)),
  );
  const cards = new LiveList(createElement("div", "cards"), {
    getKey: (/** @type {Group} */ { channel }) => channel.id,
    createRow: () => new Card(selection),
  });
  // One card per person, for a state that lasts only seconds.
  const tiles = new LiveList(createElement("div", "cards tiles"), {
    getKey: (/** @type {Group} */ { channel, users: [user] }) => getMembershipKey({ channel, user }),
    createRow: () => new Card(selection),
    hasFixedSlots: true,
  });

  function renderCards() {
    const { isTransient } = stateFilter;
    idleFilter.hidden = !canHideIdleChannels();
    const groups = findGroups(isTransient ? Infinity : cardLimit);
    if (isTransient)
      tiles.renderItems(
        groups.flatMap(({ channel, users }) => users.map((user) => ({ channel, users: [user] }))),
      );
    else cards.renderItems(groups);
    const emptyText =
      store.users.size + store.channels.size
        ? "Nothing matches."
        : "No users or channels yet. Add them here, or import a roster.";
    end.textContent = groups.length === 0 && store.isLive ? emptyText : "";
    // Observing again reports the current intersection, so the cards fill a tall screen.
    observer.disconnect();
    if (groups.length === cardLimit) observer.observe(end);
  }

  function renderRoutes() {
    renderSites();
    renderCards();
  }

  function renderPresence() {
    if (stateFilter.isActive || siteFilter.value) renderCards();
    else cards.renderRows();
  }

  /** Replaces the selection. An exact name excludes partial matches, so "Crane 1" does not select Crane 10. */
  function selectMatches() {
    const text = foldCase(search.value);
    const matches = findGroups(Infinity).flatMap(({ channel, users }) =>
      users.map((user) => ({ user, channel })),
    );
    const exactMatches = matches.filter(
      ({ user, channel }) =>
        hasNumber(user, text) || [user, channel].some((entity) => hasExactName(entity, text)),
    );
    selection.clearAll();
    selection.toggleAll(exactMatches.length ? exactMatches : matches);
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (
      event.ctrlKey ||
      event.metaKey ||
      event.altKey ||
      document.querySelector("dialog[open]") ||
      event.target instanceof HTMLSelectElement
    )
      return;
    const shortcut = event.key.length === 1 ? event.key.toLowerCase() : event.key;
    const isSearching = event.target === search;
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      moveFocus(event, [search, ...scroller.querySelectorAll(".title, .member, .more:not([hidden])")]);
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
  const scroller = createElement("div", "scroller", cards.element, tiles.element, end);
  const filters = createElement(
    "div",
    "filters",
    createRow(
      search,
      siteFilter,
      canChange() && createButton("Add user", () => showUserDialog()),
      canChange() && createButton("Add channel", () => showChannelDialog()),
    ),
    createRow(stateFilter.element, idleFilter),
  );
  filters.oninput = () => {
    scroller.scrollTop = 0;
    cardLimit = CARD_PAGE_SIZE;
    tiles.clearRows();
    if (stateFilter.isTransient) cards.clearRows();
    renderCards();
    selection.renderToolbar();
    renderCounts();
  };
  document.addEventListener("keydown", handleKey, { signal });
  subscribeTo("routes", renderRoutes, signal);
  subscribeTo("presence", () => stateFilter.isTransient || renderPresence(), signal);
  const tileTimer = setInterval(() => stateFilter.isTransient && renderCards(), TILE_INTERVAL_MS);
  signal.addEventListener("abort", () => clearInterval(tileTimer));
  // Counting visits every user, so it follows the status, which comes once a second.
  subscribeTo("status", renderCounts, signal);
  subscribeTo(
    "status",
    () => (canHideIdleChannels() || !idleFilter.hidden ? renderCards() : cards.renderRows()),
    signal,
  );
  renderRoutes();
  renderCounts();
  // The toolbar has its own area of the frame, at the bottom edge.
  document.body.append(selection.toolbar);
  signal.addEventListener("abort", () => selection.toolbar.remove());
  return [filters, scroller];
}
