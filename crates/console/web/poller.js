// Keeps data current that the board stream does not carry, and says so while that fails.

import { createElement, formatError, formatTime } from "./dom.js";

const POLL_INTERVAL_MS = 2000;
/** A request to a node that has stopped takes much longer than this to fail. */
const OVERDUE_TIMEOUT_MS = 3000;

export class Poller {
  /** Empty while the data is current. */
  notice = createElement("p", "stale badge warning");
  #loadedAt = 0;
  #timer = 0;
  #requestCount = 0;
  #options;

  /**
   * @param {object} options
   * @param {() => Promise<any>} options.fetchData
   * @param {(data: any) => void} options.renderData
   * @param {AbortSignal} [options.signal] Stops the polling.
   */
  constructor(options) {
    this.#options = options;
  }

  /** Loads the data now, and then periodically. The answer to an earlier call is discarded. */
  async refreshData() {
    const { fetchData, renderData, signal } = this.#options;
    if (signal?.aborted) return;
    const requestNumber = ++this.#requestCount;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      if (!this.notice.textContent) this.#showFailure("The control node has not answered.");
    }, OVERDUE_TIMEOUT_MS);
    const [result] = await Promise.allSettled([fetchData()]);
    if (requestNumber !== this.#requestCount) return;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.refreshData(), POLL_INTERVAL_MS);
    if (result.status === "rejected") return this.#showFailure(formatError(result.reason));
    [this.#loadedAt, this.notice.textContent] = [Date.now(), ""];
    renderData(result.value);
  }

  /** @param {string} cause */
  #showFailure(cause) {
    const state = this.#loadedAt ? `Not live since ${formatTime(this.#loadedAt)}` : "Not loaded";
    this.notice.textContent = `${state}. ${cause}`;
  }
}
