// Large responses. A download continues on another page, shows its progress, and follows a failover.

import { ApiError, sendRequest, server } from "./api.js";
import { createButton, createElement, setText, showToast } from "./dom.js";

/** A control node waits up to 35 s for a slot and for its recorders. */
const RESPONSE_TIMEOUT_MS = 40_000;
const CHUNK_TIMEOUT_MS = 15_000;
/** For a node that the page has left. */
const FAILOVER_TIMEOUT_MS = 2500;
const CHECK_INTERVAL_MS = 500;

export const downloadList = createElement("div", "downloads");
addEventListener("beforeunload", (event) => downloadList.childElementCount > 0 && event.preventDefault());

/** @type {(content: Blob, fileName: string) => void} */
export const saveFile = (content, fileName) => {
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  URL.revokeObjectURL(href);
};

/**
 * Passes each chunk of the response to `handleChunk`. The timeouts apply to each chunk, so that a large
 * file can cross a slow line.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {(chunk: Uint8Array<ArrayBuffer>) => void} handleChunk
 */
export async function readResponse(path, signal, handleChunk) {
  const [origin, controller] = [server.origin, new AbortController()];
  let [receivedAt, timeoutMs] = [Date.now(), RESPONSE_TIMEOUT_MS];
  const timer = setInterval(() => {
    if (Date.now() - receivedAt > (origin === server.origin ? timeoutMs : FAILOVER_TIMEOUT_MS))
      controller.abort();
  }, CHECK_INTERVAL_MS);
  try {
    const response = await sendRequest(path, { signal: AbortSignal.any([signal, controller.signal]) });
    const reader = response.body?.getReader();
    for (;;) {
      [receivedAt, timeoutMs] = [Date.now(), CHUNK_TIMEOUT_MS];
      const result = await reader?.read().catch(() => {
        throw new ApiError({ code: "unknown", message: "The download was interrupted. Try again." });
      });
      if (!result?.value) return;
      handleChunk(result.value);
    }
  } finally {
    clearInterval(timer);
  }
}

/** @type {(size: number) => string} */
const formatMegabytes = (size) => (size / 1e6).toFixed(1);

/**
 * @param {string} path
 * @param {string} fileName
 * @param {number} [expectedSize] In bytes.
 */
export async function downloadFile(path, fileName, expectedSize) {
  const [controller, progress] = [
    new AbortController(),
    createElement("span", { className: "secondary", role: "progressbar" }),
  ];
  const stopButton = createButton("Stop export", () => controller.abort(), "link");
  const row = createElement(
    "div",
    "banner accent",
    fileName,
    createElement("div", "row", progress, stopButton),
  );
  downloadList.append(row);
  /** @returns {Promise<Blob>} */
  async function fetchContent() {
    const origin = server.origin;
    const chunks = /** @type {Blob[]} */ ([]);
    let size = 0;
    setText(progress, "Preparing");
    try {
      await readResponse(path, controller.signal, (chunk) => {
        // A browser can keep a blob on disk.
        chunks.push(new Blob([chunk]));
        size += chunk.length;
        setText(
          progress,
          `${formatMegabytes(size)}${expectedSize ? ` of ${formatMegabytes(expectedSize)}` : ""} MB`,
        );
      });
    } catch (error) {
      if (origin === server.origin || controller.signal.aborted) throw error;
      return fetchContent();
    }
    return new Blob(chunks);
  }
  try {
    saveFile(await fetchContent(), fileName);
    showToast(`Exported ${fileName}`);
  } catch (error) {
    if (!controller.signal.aborted) throw error;
  } finally {
    row.remove();
  }
}
