// Forms and modal dialogs.

import { createButton, createElement, createRow, formatError } from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {(values: Record<string, string>, data: FormData) => unknown} SubmitHandler */

/**
 * An error of `handleSubmit` is shown in the form, which keeps its values.
 * @type {(fields: Child[], label: string, handleSubmit: SubmitHandler, extraButton?: Child) => HTMLFormElement}
 */
export const createForm = (fields, label, handleSubmit, extraButton) => {
  const message = createElement("p", { className: "error", role: "alert" });
  const button = createElement("button", "primary", label);
  const form = createElement("form", {}, ...fields, createRow(button, extraButton), message);
  form.onsubmit = async (event) => {
    event.preventDefault();
    const data = new FormData(form);
    button.disabled = true;
    message.textContent = "";
    try {
      await handleSubmit(Object.fromEntries([...data].map(([name, value]) => [name, String(value)])), data);
    } catch (error) {
      message.textContent = formatError(error);
    }
    button.disabled = false;
  };
  return form;
};

/**
 * Resolves to false if the user cancels.
 * @type {(title: string, fields: Child[], label: string, handleSubmit?: SubmitHandler) => Promise<boolean>}
 */
export const showDialog = (title, fields, label, handleSubmit) => {
  const dialog = createElement("dialog", { ariaLabel: title }, createElement("h2", {}, title));
  /** @type {SubmitHandler} */
  const submitAndClose = async (values, data) => {
    await handleSubmit?.(values, data);
    dialog.close("submitted");
  };
  const cancelButton = createButton("Cancel", () => dialog.close());
  dialog.append(createForm(fields, label, submitAndClose, handleSubmit && cancelButton));
  // A repeated Enter must not confirm.
  cancelButton.autofocus = !dialog.querySelector("input");
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "submitted");
    };
  });
};

/** @type {(title: string, text: string) => void} */
export const showMessage = (title, text) => showDialog(title, [createElement("p", {}, text)], "Close");

/** @type {(title: string, text: string, label?: string) => Promise<boolean>} */
export const showConfirmation = (title, text, label = "Confirm") =>
  showDialog(title, [createElement("p", {}, text)], label, () => {});

/** @type {(title: string, text: string, secret: string) => void} */
export const showSecret = (title, text, secret) => {
  showDialog(title, [createElement("p", {}, text), createElement("code", {}, secret)], "Done");
};
