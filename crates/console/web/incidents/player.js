// Plays a channel's recording. The control node decodes it, and audits each request.

import { ApiError, appendQuery, sendRequest } from "../api.js";

/** Bounds the memory of the decoded audio. */
const PART_DURATION_MS = 300_000;
/** The errors for a part in which the channel did not exist, or was not recorded. */
const EMPTY_PART_CODES = ["not_found", "invalid"];

export class RecordingPlayer {
  #controller = new AbortController();

  /** @param {(timeMs: number | null) => void} showPosition Gets null when nothing plays. */
  constructor(showPosition) {
    this.showPosition = showPosition;
  }

  stopPlayback() {
    this.#controller.abort();
    this.showPosition(null);
  }

  /**
   * Stops any other playback. Resolves when this one has ended.
   * @param {string[]} names The channel's names. A part that lacks the first is requested by the second.
   * @param {number} fromMs
   * @param {number} untilMs
   */
  async playInterval(names, fromMs, untilMs) {
    this.stopPlayback();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const context = new AudioContext();
    signal.addEventListener("abort", () => context.close());
    let hasPlayed = false;
    try {
      for (let startMs = fromMs; startMs < untilMs; startMs += PART_DURATION_MS) {
        this.showPosition(startMs);
        const [from, until] = [startMs, Math.min(untilMs, startMs + PART_DURATION_MS)].map((time) =>
          new Date(time).toISOString(),
        );
        const requestPart = (/** @type {string | undefined} */ channel) =>
          sendRequest(appendQuery("/v1/recording.wav", { channel, from, until, playback: true }), { signal });
        const request = requestPart(names[0]).catch((error) =>
          error.code === "not_found" && names[1] !== names[0] ? requestPart(names[1]) : Promise.reject(error),
        );
        const isSkippable = hasPlayed || startMs + PART_DURATION_MS < untilMs;
        const response = await request.catch((error) => {
          if (!(isSkippable && error instanceof ApiError && EMPTY_PART_CODES.includes(error.code)))
            throw error;
        });
        if (!response) continue;
        hasPlayed = true;
        const buffer = await context.decodeAudioData(await response.arrayBuffer());
        signal.throwIfAborted();
        await this.#playBuffer(context, buffer, startMs, signal);
        signal.throwIfAborted();
      }
    } catch (error) {
      if (!signal.aborted) throw error;
    } finally {
      if (!signal.aborted) this.stopPlayback();
    }
  }

  /** @type {(context: AudioContext, buffer: AudioBuffer, startMs: number, signal: AbortSignal) => Promise<void>} */
  async #playBuffer(context, buffer, startMs, signal) {
    const [source, startS] = [new AudioBufferSourceNode(context, { buffer }), context.currentTime];
    const timer = setInterval(() => this.showPosition(startMs + (context.currentTime - startS) * 1000), 100);
    source.connect(context.destination);
    source.start();
    await new Promise((resolve) => {
      source.onended = resolve;
      signal.addEventListener("abort", resolve);
    });
    clearInterval(timer);
  }
}
