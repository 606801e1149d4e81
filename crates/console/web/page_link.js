// Shows the link and QR code with which a phone enrols.

import { postJson } from "./api.js";
import { createElement, formatTime } from "./dom.js";
import { showDialog } from "./forms.js";

/** @typedef {{name: string, url: string, expires_at: string, qr_code: string[]}} PageLink */

/** The light modules around the code that a scanner needs. */
const MARGIN = 4;
const MODULE_SIZE_PX = 7;

/** @param {string[]} rows */
function createQrCode(rows) {
  const size = (rows.length + 2 * MARGIN) * MODULE_SIZE_PX;
  const canvas = createElement("canvas", { width: size, height: size, role: "img", ariaLabel: "QR code" });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = "white";
  context.fillRect(0, 0, size, size);
  context.fillStyle = "black";
  context.scale(MODULE_SIZE_PX, MODULE_SIZE_PX);
  rows.forEach((row, y) =>
    [...row].forEach((module, x) => module === "1" && context.fillRect(x + MARGIN, y + MARGIN, 1, 1)),
  );
  return createElement("div", {}, canvas);
}

/** @param {PageLink} link */
export function showPageLink({ name, url, expires_at, qr_code }) {
  const text = `Scan this on the port's Wi-Fi before ${formatTime(expires_at)}. It works on one device.`;
  const fields = [createElement("p", {}, text), createQrCode(qr_code), createElement("code", {}, url)];
  showDialog(`Link for ${name}`, fields, "Done");
}

/** @param {string} user A person, or a pooled device's label. */
export const enrolPhone = async (user) => showPageLink(await postJson("/v1/enrolment-tokens/page", { user }));
