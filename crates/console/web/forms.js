// Forms and modal dialogs.

import { createButton, createElement, createRow, formatCount, formatError } from "./dom.js";
import { foldCase } from "./store.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {(values: Record<string, string>, data: FormData) => unknown} SubmitHandler */

export const MAX_NAME_COUNT = 16;
const MAX_SUGGESTION_COUNT = 10;

/** Thrown by a submit handler whose user has declined a confirmation. The form stays as it is. */
export class Cancellation extends Error {}

/** Dispatches `change` after a dialog has opened or closed. */
export const dialogEvents = new EventTarget();

/** @type {WeakMap<Element, Map<string, Field>>} By dialog. */
const initialFields = new WeakMap();

/** @typedef {{input: HTMLInputElement, property: "checked" | "value", value: unknown}} Field */

/**
 * Returns the current values of the inputs and selects of `dialog`, by a key that a reopened one shares.
 * @param {Element} dialog
 * @returns {Map<string, Field>}
 */
const readFields = (dialog) =>
  new Map(
    [...dialog.querySelectorAll(/** @type {"input"} */ ("form [name]"))].map((input) => {
      const property = input.type === "checkbox" ? "checked" : "value";
      const key = property === "checked" ? `${input.name} ${input.value}` : input.name;
      return [key, { input, property, value: input[property] }];
    }),
  );

/**
 * Repeats in `dialog` the edits of `previous`, except in a field that someone else has changed.
 * @param {Element} previous
 * @param {Element} dialog
 */
function copyEdits(previous, dialog) {
  const fields = readFields(dialog);
  for (const [key, { input, property, value }] of initialFields.get(previous) ?? []) {
    const field = fields.get(key);
    if (!field || field.value !== value || input[property] === value) continue;
    Object.assign(field.input, { [property]: input[property] });
    field.input.dispatchEvent(new Event("input", { bubbles: true }));
  }
}

/**
 * A required field that suggests the names of users or channels.
 * @type {(label: string, name: string, listEntities: () => Iterable<import("./store.js").Entity>) => HTMLElement}
 */
export const createNameField = (label, name, listEntities) => {
  const suggestions = createElement("datalist", { id: `${name}-suggestions` });
  const input = createElement("input", { name, required: true, autocomplete: "off" });
  input.setAttribute("list", suggestions.id);
  input.oninput = () => {
    const text = foldCase(input.value);
    const matches = [...listEntities()].filter((entity) => entity.searchText.includes(text));
    suggestions.replaceChildren(
      ...matches.slice(0, MAX_SUGGESTION_COUNT).map((entity) => new Option("", entity.name)),
    );
  };
  return createElement("label", {}, label, input, suggestions);
};

/**
 * An error of `handleSubmit` is shown in the form, which keeps its values.
 * @type {(fields: Child[], label: string, handleSubmit: SubmitHandler, extraButton?: Child) => HTMLFormElement}
 */
export const createForm = (fields, label, handleSubmit, extraButton) => {
  const message = createElement("p", { className: "error", role: "alert" });
  const button = createElement("button", "primary", label);
  const form = createElement("form", {}, ...fields, createRow(button, extraButton), message);
  form.addEventListener("input", () => (form.dataset.edited = "true"));
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (button.ariaBusy) return;
    const data = new FormData(form);
    button.ariaBusy = "true";
    message.textContent = "";
    try {
      await handleSubmit(Object.fromEntries([...data].map(([name, value]) => [name, String(value)])), data);
    } catch (error) {
      message.textContent = formatError(error);
    }
    button.ariaBusy = null;
  };
  return form;
};

/**
 * Resolves to false if the user cancels, which is impossible while a submission is in progress.
 * @type {(title: string, fields: Child[], label: string, handleSubmit?: SubmitHandler) => Promise<boolean>}
 */
export const showDialog = (title, fields, label, handleSubmit) => {
  const dialog = createElement("dialog", { ariaLabel: title }, createElement("h2", {}, title));
  /** @type {SubmitHandler} */
  const submitAndClose = async (values, data) => {
    cancelButton.disabled = true;
    try {
      await handleSubmit?.(values, data);
    } finally {
      cancelButton.disabled = false;
    }
    dialog.close("submitted");
  };
  const cancelButton = createButton("Cancel", () => dialog.close());
  dialog.append(createForm(fields, label, submitAndClose, handleSubmit && cancelButton));
  // A repeated Enter must not confirm.
  cancelButton.autofocus = !dialog.querySelector("input");
  document.body.append(dialog);
  dialog.showModal();
  initialFields.set(dialog, readFields(dialog));
  dialogEvents.dispatchEvent(new Event("change"));
  let isCloseForced = false;
  dialog.oncancel = (event) => {
    if (cancelButton.disabled) event.preventDefault();
    // A page cannot prevent a second Escape.
    isCloseForced = cancelButton.disabled && !event.cancelable;
  };
  return new Promise((resolve) => {
    dialog.onclose = () => {
      if (isCloseForced && !dialog.returnValue) {
        isCloseForced = false;
        return dialog.showModal();
      }
      document.body.append(...dialog.querySelectorAll(".toast"));
      dialog.remove();
      dialogEvents.dispatchEvent(new Event("change"));
      resolve(dialog.returnValue === "submitted");
    };
  });
};

/**
 * @param {Element} descendant An element of the dialog.
 * @param {string} title
 */
export function setDialogTitle(descendant, title) {
  const dialog = /** @type {HTMLDialogElement} */ (descendant.closest("dialog"));
  dialog.ariaLabel = title;
  dialog.querySelector("h2")?.replaceChildren(title);
}

/**
 * Replaces the open dialogs with the one that `openDialog` opens, if any, which keeps their edits.
 * `message` takes the focus, so that a repeated Enter does nothing. Returns whether one has opened.
 * @param {() => unknown} openDialog
 * @param {string} message
 */
export async function replaceDialogs(openDialog, message) {
  const previousDialogs = [...document.querySelectorAll("dialog")];
  if (previousDialogs.length === 0) return false;
  await openDialog();
  const dialog = [...document.querySelectorAll("dialog")].find((other) => !previousDialogs.includes(other));
  const alert = dialog?.querySelector(/** @type {"p"} */ ("form > [role=alert]"));
  if (dialog) copyEdits(previousDialogs[0], dialog);
  previousDialogs.forEach((previous) => previous.close());
  if (alert) Object.assign(alert, { textContent: message, tabIndex: -1 }).focus();
  return !!dialog;
}

/** @type {(title: string, text: string) => void} */
export const showMessage = (title, text) => showDialog(title, [createElement("p", {}, text)], "Close");

/** @type {(title: string, text: string, label?: string) => Promise<boolean>} */
export const showConfirmation = (title, text, label = "Confirm") =>
  showDialog(title, [createElement("p", {}, text)], label, () => {});

/**
 * For a submit handler: throws a `Cancellation` unless the user confirms.
 * @param {Promise<boolean> | boolean} confirmation
 */
export async function requireConfirmation(confirmation) {
  if (!(await confirmation)) throw new Cancellation();
}

/** @type {(title: string, text: string, secret: string) => void} */
export const showSecret = (title, text, secret) => {
  showDialog(title, [createElement("p", {}, text), createElement("code", {}, secret)], "Done");
};

/** @type {(lines: string[]) => HTMLElement} */
export const createLineList = (lines) => createElement("p", "lines", lines.join("\n"));

/**
 * Returns a paragraph of the first `maxCount` of `names`, with a button that shows all of them.
 * @param {string[]} names
 * @param {Child} prefix
 */
export function createNameList(names, prefix = "", maxCount = MAX_NAME_COUNT, noun = "user") {
  const showAll = () => showDialog(formatCount(names.length, noun), [createLineList(names)], "Close");
  return createElement(
    "p",
    "names",
    names.length > 0 && prefix,
    names.slice(0, maxCount).join(", "),
    ...(names.length > maxCount
      ? [" ", createButton(`and ${names.length - maxCount} more`, showAll, "link")]
      : []),
  );
}
