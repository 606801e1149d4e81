// Lists that change while they are shown. A row's content is always current, but its position is kept
// while the pointer aims at its pane.

import { createElement, createHeadingRow, preserveFocus, reconcileChildren } from "./dom.js";
import { findAnchor, recordMove } from "./pointer.js";

const RETRY_INTERVAL_MS = 250;
/** How long a departed row keeps its slot in a list with `hasFixedSlots`. */
const SLOT_RETENTION_MS = 2000;

/**
 * @template Item
 * @typedef {{element: HTMLElement, renderItem: (item: Item) => void}} Row
 */

/** @template Item */
export class LiveList {
  /** @type {Map<unknown, {row: Row<Item>, item: Item, departedAt?: number}>} In display order. */
  #entries = new Map();
  /** @type {Map<unknown, Item>} */
  #items = new Map();
  #retryTimer = 0;
  #options;

  /**
   * @param {HTMLElement} element
   * @param {object} options
   * @param {(item: Item) => unknown} options.getKey
   * @param {(item: Item) => Row<Item>} options.createRow
   * @param {(item: Item) => boolean} [options.isUrgent] A row that becomes urgent takes its position at
   *   once, even if that moves the anchor.
   * @param {boolean} [options.hasFixedSlots] For equal-sized rows that change every second: no row ever
   *   moves, and a new one takes the slot of one that has departed.
   */
  constructor(element, options) {
    this.element = element;
    this.#options = options;
  }

  /** @param {Item[]} items */
  renderItems(items) {
    this.#items = new Map(items.map((item) => [this.#options.getKey(item), item]));
    this.renderRows();
  }

  clearRows() {
    this.#entries.clear();
    this.renderItems([]);
  }

  renderRows() {
    const anchor = findAnchor(this.element);
    const oldIndexes = new Map([...this.#entries.keys()].map((key, index) => [key, index]));
    const keys = this.#options.hasFixedSlots ? this.#assignSlots() : this.#orderKeys(anchor);
    const expectedKeys = [...this.#items.keys()];
    const isHeld =
      keys.length !== expectedKeys.length || keys.some((key, index) => key !== expectedKeys[index]);
    this.#entries = new Map(
      keys.map((key, index) => {
        const old = this.#entries.get(key);
        const item = /** @type {Item} */ (this.#items.get(key) ?? old?.item);
        const row = old?.row ?? this.#options.createRow(item);
        const departedAt = this.#items.has(key) ? undefined : (old?.departedAt ?? performance.now());
        row.renderItem(item);
        row.element.toggleAttribute("data-live-row", true);
        row.element.classList.toggle("departed", departedAt !== undefined);
        if (index < oldIndexes.size && oldIndexes.get(key) !== index) recordMove(row.element);
        return [key, { row, item, departedAt }];
      }),
    );
    reconcileChildren(
      this.element,
      [...this.#entries.values()].map(({ row }) => row.element),
    );
    this.element.classList.toggle(
      "incomplete",
      expectedKeys.some((key) => !this.#entries.has(key)),
    );
    clearTimeout(this.#retryTimer);
    if (isHeld && this.element.isConnected)
      this.#retryTimer = setTimeout(() => this.renderRows(), RETRY_INTERVAL_MS);
  }

  #listNewKeys() {
    return [...this.#items.keys()].filter((key) => !this.#entries.has(key));
  }

  /** @param {Element | null} anchor */
  #orderKeys(anchor) {
    const { isUrgent } = this.#options;
    /** @type {(entry: [unknown, Item]) => unknown} */
    const becomesUrgent = ([key, item]) => {
      const old = this.#entries.get(key);
      return isUrgent?.(item) && !(old && isUrgent(old.item));
    };
    if (!anchor || [...this.#items].some(becomesUrgent)) return [...this.#items.keys()];
    const precedesAnchor = this.element.compareDocumentPosition(anchor) === Node.DOCUMENT_POSITION_FOLLOWING;
    return [...this.#entries.keys(), ...(precedesAnchor ? [] : this.#listNewKeys())];
  }

  #assignSlots() {
    /** @param {unknown} key */
    const isReusable = (key) => {
      const entry = this.#entries.get(key);
      const isExpired = performance.now() - (entry?.departedAt ?? Infinity) > SLOT_RETENTION_MS;
      return isExpired && !this.#items.has(key) && !entry?.row.element.matches(":hover, :focus-within");
    };
    const newKeys = this.#listNewKeys();
    const keys = [...this.#entries.keys()].map((key) => (isReusable(key) ? (newKeys.shift() ?? key) : key));
    keys.push(...newKeys);
    while (isReusable(keys.at(-1))) keys.pop();
    return keys;
  }
}

/**
 * Returns a row whose children are rebuilt whenever the JSON of its item changes.
 * @template Item
 * @param {HTMLElement} element
 * @param {(item: Item, element: HTMLElement) => import("./dom.js").Child[]} createChildren
 * @returns {Row<Item>}
 */
export function createValueRow(element, createChildren) {
  let renderedJson = "";
  /** @param {Item} item */
  function renderItem(item) {
    const json = JSON.stringify(item);
    if (json === renderedJson) return;
    renderedJson = json;
    // A row that shrinks would move the rows below it. A table row's height is a minimum.
    const property = element instanceof HTMLTableRowElement ? "height" : "minHeight";
    element.style[property] = findAnchor(element) ? `${element.getBoundingClientRect().height}px` : "";
    const children = createChildren(item, element).map((child) => child || "");
    preserveFocus(element, () => element.replaceChildren(...children));
  }
  return { element, renderItem };
}

/** @template Item */
export class LiveTable {
  #emptyNote;
  #list;

  /**
   * @param {string[]} headings
   * @param {(item: Item) => unknown} getKey
   * @param {(item: Item) => import("./dom.js").Child[]} createCells
   * @param {string} emptyText
   */
  constructor(headings, getKey, createCells, emptyText) {
    /** @type {(item: Item) => HTMLElement[]} */
    const createChildren = (item) =>
      createCells(item).map((content, index) => {
        const cell = createElement("td", {}, content);
        cell.dataset.heading = headings[index];
        return cell;
      });
    this.#list = new LiveList(createElement("tbody", {}), {
      getKey,
      createRow: () => createValueRow(createElement("tr", {}), createChildren),
    });
    this.#emptyNote = createElement("p", { className: "secondary", hidden: true }, emptyText);
    const table = createElement("table", {}, createHeadingRow(headings), this.#list.element);
    this.element = createElement("div", "table", table, this.#emptyNote);
  }

  /** @param {Item[]} items */
  renderItems(items) {
    this.#list.renderItems(items);
    this.#emptyNote.hidden = items.length > 0;
  }
}
