// An admin's uploads for a site, and the positions of its places on the plan.

import { appendQuery, postJson, sendRequest } from "../api.js";
import {
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  setText,
  showToast,
} from "../dom.js";
import { createForm, showConfirmation, showDialog } from "../forms.js";

/** @typedef {import("./site_plan.js").SiteAssets} SiteAssets */

const UPLOAD_TIMEOUT_MS = 90_000;

/**
 * @param {string} site
 * @param {HTMLImageElement} image The plan, on which a click positions the chosen place.
 * @param {() => Promise<void>} refreshAssets
 */
export function createPreparationPanel(site, image, refreshAssets) {
  /** @type {(noun: "message" | "plan", label: string, accept: string) => {form: HTMLElement, removeButton: HTMLElement}} */
  const createUpload = (noun, label, accept) => {
    /** @param {File | null} body */
    async function sendFile(body) {
      const path = appendQuery(`/v1/site-assets/${noun}`, { site, key: crypto.randomUUID(), remove: !body });
      await sendRequest(path, { method: "POST", body, signal: AbortSignal.timeout(UPLOAD_TIMEOUT_MS) });
      showToast(`${body ? "Stored" : "Removed"} the ${noun} of ${site}`);
      await refreshAssets();
    }
    const removeButton = createButton(`Remove the ${noun}`, async () => {
      if (await showConfirmation(`Remove the ${noun} of ${site}`, "It cannot be undone.", "Remove"))
        await sendFile(null);
    });
    const field = createField(label, "file", { type: "file", required: true, accept });
    /** @type {import("../forms.js").SubmitHandler} */
    const handleSubmit = (_, data) => sendFile(/** @type {File} */ (data.get("file")));
    return { form: createForm([field], `Upload the ${noun}`, handleSubmit, removeButton), removeButton };
  };
  const message = createUpload("message", "Audio file of at most 60 s", "audio/*,.m4a,.opus,.webm");
  const plan = createUpload("plan", "PNG, JPEG, WebP or SVG image", ".png,.jpg,.jpeg,.webp,.svg");
  const [messageState, planState] = [createElement("p", {}), createElement("p", {})];
  const placeSelect = createElement("select", { ariaLabel: "Place to position" });
  let /** @type {SiteAssets["places"]} */ points = {};
  let renderedJson = "";

  /** @param {number[] | null} point */
  async function savePosition(point) {
    const place = placeSelect.value;
    await postJson("/v1/site-assets/markers", { site, key: crypto.randomUUID(), places: { [place]: point } });
    await refreshAssets();
    // The next click positions the next place that needs it.
    if (point) placeSelect.value = Object.keys(points).find((name) => !points[name]) ?? "";
    renderSelection();
  }
  function showPositionDialog() {
    const fields = ["From the left, %", "From the top, %"].map((label, index) => {
      const value = String(Math.round(10_000 * (points[placeSelect.value]?.[index] ?? 0.5)) / 100);
      return createField(label, "xy"[index], {
        type: "number",
        min: "0",
        max: "100",
        step: "any",
        required: true,
        value,
      });
    });
    const coordinateFields = ["Latitude", "Longitude"].map((label, index) => {
      const value = String(points[placeSelect.value]?.[2 + index] ?? "");
      return createField(`${label} (optional)`, label.toLowerCase(), { type: "number", step: "any", value });
    });
    const note = createElement(
      "p",
      "secondary",
      "With the coordinates of two places, the plan also shows people by their own.",
    );
    return showDialog(
      `Position ${placeSelect.value}`,
      [...fields, ...coordinateFields, note],
      "Save",
      ({ x, y, latitude, longitude }) =>
        savePosition([
          Number(x) / 100,
          Number(y) / 100,
          ...[latitude, longitude].filter(Boolean).map(Number),
        ]),
    );
  }
  const hint = createElement("span", "secondary");
  const enterButton = createButton("Enter the position", showPositionDialog);
  const clearButton = createButton("Remove the position", () => savePosition(null));
  const editor = createRow(placeSelect, hint, enterButton, clearButton);
  function renderSelection() {
    const place = placeSelect.value;
    setText(hint, place ? `Click on the plan where ${place} is.` : "");
    [enterButton.hidden, clearButton.hidden] = [!place, !points[place]];
    image.parentElement?.classList.toggle("editing", !!place);
  }
  placeSelect.onchange = renderSelection;
  image.onclick = ({ offsetX, offsetY }) => {
    const fractions = [offsetX / image.width, offsetY / image.height];
    const [x, y] = fractions.map((fraction) => Math.min(1, Math.max(0, fraction)));
    return placeSelect.value
      ? savePosition([x, y, ...(points[placeSelect.value]?.slice(2) ?? [])])
      : undefined;
  };

  /** @param {SiteAssets} assets */
  function renderAssets({
    message_duration_ms,
    updated_relay_count,
    ahead_relay_count,
    relay_count,
    image_version,
    places,
  }) {
    const messageText = message_duration_ms
      ? `The stored message lasts ${(message_duration_ms / 1000).toFixed(1)} s.`
      : "No message is stored, so devices sound a tone.";
    setText(
      messageState,
      ahead_relay_count
        ? "The site plays a message that the control group has lost. Upload one again."
        : `${messageText} ${updated_relay_count} of ${relay_count} relays are up to date.`,
    );
    const [names, positionedCount] = [Object.keys(places), Object.values(places).filter(Boolean).length];
    const placeText = names.length
      ? `${positionedCount} of ${names.length} places have a position.`
      : "The site has no places; name its access points with ctl place import.";
    setText(planState, `${image_version ? "" : "No plan is stored. "}${placeText}`);
    [message.removeButton.hidden, plan.removeButton.hidden] = [!message_duration_ms, !image_version];
    editor.hidden = !image_version || names.length === 0;
    points = places;
    if (renderedJson === JSON.stringify(places)) return;
    renderedJson = JSON.stringify(places);
    const selected = placeSelect.value;
    placeSelect.replaceChildren(
      new Option("Position a place…", ""),
      ...names.map((name) => new Option(places[name] ? name : `${name} (no position)`, name)),
    );
    placeSelect.value = selected in places ? selected : "";
    renderSelection();
  }
  editor.hidden = true;
  const element = createPanel("Preparation", messageState, message.form, planState, plan.form);
  return { element, editor, renderAssets };
}
