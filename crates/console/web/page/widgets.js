// Parts that several screens share.

import { createButton, createElement, showToast } from "../dom.js";
import { getText } from "./texts.js";

/** The outlines of 24 by 24 icons. */
const ICON_PATHS = {
  microphone: "M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5.500 11a6.500 6.500 0 0 0 13 0M12 17.500V21M8.500 21h7",
  headset: "M4 14v-2a8 8 0 0 1 16 0v2M4 14h3v5H4zM17 14h3v5h-3zM19 19c0 2-3 2.500-6 2.500",
  warning: "M12 3.500 2.500 20h19zM12 10v4.500M12 17.200v.1",
  speaker: "M4 9.500h3.500L12 5.500v13l-4.500-4H4zM15.500 9a4 4 0 0 1 0 6M18.500 6a8 8 0 0 1 0 12",
  menu: "M4 6h16M4 12h16M4 18h16",
  chevron: "m6 9 6 6 6-6",
};

/** @param {keyof typeof ICON_PATHS} name */
export function createIcon(name) {
  const [icon, path] = ["svg", "path"].map((tag) =>
    document.createElementNS("http://www.w3.org/2000/svg", tag),
  );
  path.setAttribute("d", ICON_PATHS[name]);
  icon.setAttribute("viewBox", "0 0 24 24");
  icon.ariaHidden = "true";
  icon.append(path);
  return icon;
}

/**
 * A form of one line, which a badge reader's Enter also submits.
 * @param {string} label
 * @param {string} buttonLabel
 * @param {(text: string) => unknown} handleText
 * @param {Partial<HTMLInputElement>} properties
 */
export function createLineForm(label, buttonLabel, handleText, properties = {}) {
  const input = createElement("input", {
    required: true,
    autocomplete: "off",
    spellcheck: false,
    ...properties,
  });
  const form = createElement(
    "form",
    "line",
    createElement("label", {}, label, input),
    createElement("button", "primary", buttonLabel),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    form.reset();
    if (text) handleText(text);
  };
  return form;
}

export const closeSheet = () => document.querySelector("dialog")?.remove();

/**
 * Covers the screen until a choice, or until something urgent happens.
 * @type {(title: string, ...children: import("../dom.js").Child[]) => void}
 */
export function showSheet(title, ...children) {
  closeSheet();
  const content = createElement("div", "sheet-content", ...children);
  const closeButton = Object.assign(createButton(getText("close"), closeSheet), { autofocus: true });
  const dialog = createElement(
    "dialog",
    { ariaLabel: title, onclose: closeSheet },
    createElement("h2", {}, title),
    content,
    closeButton,
  );
  document.body.append(dialog);
  dialog.showModal();
}

/**
 * Shows a screen that has no voice.
 * @type {(title: string, detail?: string, ...controls: import("../dom.js").Child[]) => void}
 */
export function showMessage(title, detail = "", ...controls) {
  const logo = createElement("img", { src: "/page/icon.svg", alt: "Quayvox" });
  const heading = createElement("h1", {}, title);
  document.body.replaceChildren(
    createElement("main", "message", logo, heading, createElement("p", {}, detail), ...controls),
  );
}

/** @type {(key: import("./texts.js").TextKey, ...values: (string | number)[]) => void} */
export const showHint = (key, ...values) => showToast(getText(key, ...values));
