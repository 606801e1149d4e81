// Element construction. Strings always become text nodes, so names are never parsed as HTML.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> | string} properties A string is the class name.
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => child || ""));
  return Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
}

/** @type {(label: string, onclick: () => unknown, className?: string) => HTMLButtonElement} */
export const createButton = (label, onclick, className = "") =>
  createElement("button", { type: "button", onclick, className }, label);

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

/** @type {(headings: string[], rows: Child[][], emptyText: string) => HTMLElement} */
export const createTable = (headings, rows, emptyText) => {
  if (rows.length === 0) return createElement("p", "secondary", emptyText);
  /** @type {(tag: "th" | "td", cells: Child[]) => HTMLElement} */
  const createCells = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createCells("th", headings)),
    createElement("tbody", {}, ...rows.map((row) => createCells("td", row))),
  );
};

/** @type {(time: string | number) => string} */
export const formatTime = (time) =>
  new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

/** @type {(time: number) => string} */
export const formatClockTime = (time) =>
  new Date(time).toLocaleTimeString([], { timeStyle: "short", hourCycle: "h23" });

/** @type {(time: string) => HTMLElement} */
export const createTime = (time) => createElement("time", { dateTime: time }, formatTime(time));

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(error: unknown) => string} */
export const formatError = (error) => (error instanceof Error ? error.message : String(error));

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
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
};
