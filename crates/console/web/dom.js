// Element construction. Strings always become text nodes, so names are never parsed as HTML.

/** @typedef {Node | string | false | null | undefined} Child */

const TOAST_DURATION_MS = 4000;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> | string} properties A string is the class name.
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  element.append(...children.flatMap((child) => child || []));
  return Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
}

/**
 * The button ignores clicks until the promise that `handleClick` returns has settled.
 * @type {(label: string, handleClick: () => unknown, className?: string) => HTMLButtonElement}
 */
export const createButton = (label, handleClick, className = "") => {
  const button = createElement("button", { type: "button", className }, label);
  button.onclick = async () => {
    if (button.ariaBusy) return;
    button.ariaBusy = "true";
    try {
      await handleClick();
    } finally {
      button.ariaBusy = null;
    }
  };
  return button;
};

/** @type {(text: string, kind?: string) => HTMLElement} */
export const createBadge = (text, kind = "") => createElement("span", `badge ${kind}`, text);

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const createPanel = (title, ...children) =>
  createElement(
    "section",
    { className: "panel", ariaLabel: title },
    createElement("h2", {}, title),
    ...children,
  );

/** @type {(...children: Child[]) => HTMLElement} */
export const createRow = (...children) => createElement("div", "row", ...children);

/** @type {(label: string, name: string, properties?: Partial<HTMLInputElement>) => HTMLElement} */
export const createField = (label, name, properties = { required: true }) =>
  createElement("label", {}, label, createElement("input", { name, autocomplete: "off", ...properties }));

/** @type {(label: string, name: string, checked?: boolean) => HTMLElement} */
export const createCheckbox = (label, name, checked = false) =>
  createField(label, name, { type: "checkbox", checked });

/** @type {(label: string, name: string, values: string[]) => HTMLElement} */
export const createSelectField = (label, name, values) =>
  createElement(
    "label",
    {},
    label,
    createElement(
      "select",
      { name, ariaLabel: label },
      ...values.map((value) => new Option(value || "None", value)),
    ),
  );

/** @type {(tag: "th" | "td", cells: Child[]) => HTMLElement} */
const createTableRow = (tag, cells) =>
  createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));

/** @type {(headings: string[]) => HTMLElement} */
export const createHeadingRow = (headings) => createElement("thead", {}, createTableRow("th", headings));

/**
 * For rows that have no controls, or never change. Others need a `LiveTable`.
 * @type {(headings: string[], rows: Child[][], emptyText: string) => HTMLElement}
 */
export const createTable = (headings, rows, emptyText) => {
  if (rows.length === 0) return createElement("p", "secondary", emptyText);
  const body = createElement("tbody", {}, ...rows.map((row) => createTableRow("td", row)));
  return createElement("div", "table", createElement("table", {}, createHeadingRow(headings), body));
};

/** @param {HTMLElement} toast */
const attachToast = (toast) =>
  (document.querySelector("dialog[open]:last-of-type") ?? document.body).append(toast);

/** @param {string} text */
export function showToast(text) {
  const toast = createElement("p", { className: "toast", ariaLive: "assertive" }, text);
  document.querySelector(".toast:not(.failure)")?.remove();
  attachToast(toast);
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}

export const hideFailureToast = () => document.querySelector(".toast.failure")?.remove();

/**
 * It stays until it is dismissed.
 * @param {string} text
 */
export function showFailureToast(text) {
  hideFailureToast();
  const children = [
    createElement("p", { ariaLive: "assertive" }, text),
    createButton("OK", hideFailureToast),
  ];
  attachToast(createElement("div", "toast failure", ...children));
}

/**
 * Returns whether all of `element` is visible in `pane`, below its sticky heading.
 * @param {Element} element
 * @param {Element} pane
 */
export function isInView(element, pane) {
  const [bounds, paneBounds] = [element, pane].map((item) => item.getBoundingClientRect());
  const headingBottom = pane.querySelector(".pane-heading")?.getBoundingClientRect().bottom ?? 0;
  const [top, bottom] = [Math.max(paneBounds.top, headingBottom), Math.min(paneBounds.bottom, innerHeight)];
  return bounds.height > 0 && top <= bounds.top && bounds.bottom <= bottom;
}

/**
 * Runs `update`. If that moves or rebuilds the focused control of `parent`, focuses it or the one with its label.
 * @param {Element} parent
 * @param {() => void} update
 */
export function preserveFocus(parent, update) {
  const focused = parent.contains(document.activeElement) ? document.activeElement : null;
  update();
  if (!(focused instanceof HTMLElement) || document.activeElement === focused) return;
  const controls = [...parent.querySelectorAll(/** @type {"button"} */ ("button, a"))];
  const successor = controls.find((control) => control.textContent === focused.textContent);
  (focused.isConnected ? focused : successor)?.focus({ preventScroll: true });
}

/**
 * For the Up or Down key, focuses the previous or next of `elements`.
 * @param {KeyboardEvent} event
 * @param {Element[]} elements
 */
export function moveFocus(event, elements) {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (!step) return;
  event.preventDefault();
  const next = elements[elements.findIndex((element) => element === event.target) + step];
  if (next instanceof HTMLElement) next.focus();
}

/** @type {(time: string | number) => string} */
export const formatTime = (time) =>
  new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

/** @type {(time: number) => string} */
export const formatClockTime = (time) =>
  new Date(time).toLocaleTimeString([], { timeStyle: "short", hourCycle: "h23" });

/**
 * Omits the date only if it is today's.
 * @type {(time: number) => string}
 */
export const formatShortTime = (time) =>
  new Date(time).toDateString() === new Date().toDateString() ? formatClockTime(time) : formatTime(time);

/** @type {(time: string, isLowerBound?: boolean) => HTMLElement} */
export const createTime = (time, isLowerBound) =>
  createElement("time", { dateTime: time }, isLowerBound && "Unknown, after ", formatTime(time));

/** @type {(time: string | number) => number} */
export const getUtcOffsetS = (time) => -60 * new Date(time).getTimezoneOffset();

export const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

/**
 * Capitalizes a first word of plain letters, and converts UTC timestamps to local time.
 * @type {(error: unknown) => string}
 */
export const formatError = (error) =>
  (error instanceof Error ? error.message : String(error))
    .replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g, (time) => formatTime(time))
    .replace(/^[a-z](?=[a-z]* )/, (letter) => letter.toUpperCase());

/** @type {(element: Element, text: string) => void} */
export const setText = (element, text) => {
  if (element.textContent !== text) element.textContent = text;
};

/**
 * Replaces the children only if they differ, so that a click in progress and the focus survive.
 * @type {(parent: HTMLElement, children: HTMLElement[]) => void}
 */
export const reconcileChildren = (parent, children) => {
  const kept = new Set(/** @type {Element[]} */ (children));
  [...parent.children].filter((child) => !kept.has(child)).forEach((child) => child.remove());
  preserveFocus(parent, () =>
    children.forEach((child, index) => {
      if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
    }),
  );
};
