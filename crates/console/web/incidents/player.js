// Plays a channel's recording while it arrives. The control node decodes it, and audits each request.

import { ApiError, appendQuery } from "../api.js";
import { readResponse } from "../downloads.js";

/** Bounds the memory of the decoded audio. */
const PART_DURATION_MS = 300_000;
/** The errors for a part in which the channel did not exist, or was not recorded. */
const EMPTY_PART_CODES = ["not_found", "invalid"];
/** The format of `/v1/recording.wav`: a header that ends with the size of the data, and mono s16le. */
const [HEADER_SIZE, SAMPLE_RATE, SAMPLE_SIZE] = [44, 48_000, 2];
export const BYTES_PER_MS = (SAMPLE_RATE * SAMPLE_SIZE) / 1000;
const BUFFER_SIZE = 500 * BYTES_PER_MS;
/** The lead with which playback starts, or resumes after the download has fallen behind. */
const LEAD_SAMPLE_COUNT = SAMPLE_RATE / 10;
const POSITION_INTERVAL_MS = 100;

/** Schedules the samples of one WAV file without gaps. */
class WavQueue {
  #pending = new Uint8Array();
  /** The bytes of samples that are not scheduled yet; null before the header. */
  #remainingSize = /** @type {number | null} */ (null);
  /** On the context's clock, in samples. */
  #endIndex = 0;
  #scheduledCount = 0;

  /** @param {AudioContext} context */
  constructor(context) {
    this.context = context;
  }

  /** @param {Uint8Array} chunk */
  appendChunk(chunk) {
    let bytes = new Uint8Array(this.#pending.length + chunk.length);
    bytes.set(this.#pending);
    bytes.set(chunk, this.#pending.length);
    if (this.#remainingSize === null && bytes.length >= HEADER_SIZE) {
      this.#remainingSize = new DataView(bytes.buffer).getUint32(HEADER_SIZE - 4, true);
      bytes = bytes.subarray(HEADER_SIZE);
    }
    while (this.#remainingSize && bytes.length >= Math.min(BUFFER_SIZE, this.#remainingSize)) {
      const size = Math.min(BUFFER_SIZE, this.#remainingSize);
      this.#scheduleSamples(new Int16Array(bytes.buffer, bytes.byteOffset, size / SAMPLE_SIZE));
      bytes = bytes.subarray(size);
      this.#remainingSize -= size;
    }
    this.#pending = bytes;
  }

  /** @param {Int16Array} samples */
  #scheduleSamples(samples) {
    const buffer = new AudioBuffer({ length: samples.length, sampleRate: SAMPLE_RATE });
    const output = buffer.getChannelData(0);
    samples.forEach((sample, index) => (output[index] = sample / 32_768));
    if (this.isDrained()) this.#endIndex = this.#getCurrentIndex() + LEAD_SAMPLE_COUNT;
    const source = new AudioBufferSourceNode(this.context, { buffer });
    source.connect(this.context.destination);
    source.start(this.#endIndex / SAMPLE_RATE);
    this.#endIndex += samples.length;
    this.#scheduledCount += samples.length;
  }

  #getCurrentIndex() {
    return Math.round(this.context.currentTime * SAMPLE_RATE);
  }

  isDrained() {
    return this.#endIndex <= this.#getCurrentIndex();
  }

  getPlayedMs() {
    const queuedCount = Math.max(0, this.#endIndex - this.#getCurrentIndex());
    return (Math.max(0, this.#scheduledCount - queuedCount) * 1000) / SAMPLE_RATE;
  }
}

export class RecordingPlayer {
  #controller = new AbortController();

  /**
   * @param {string} channelId The `channel_id` of the timeline.
   * @param {(timeMs: number | null, isLoading?: boolean) => void} showPosition Gets null when nothing plays.
   */
  constructor(channelId, showPosition) {
    this.channelId = channelId;
    this.showPosition = showPosition;
  }

  stopPlayback() {
    this.#controller.abort();
    this.showPosition(null);
  }

  /**
   * Stops any other playback. Resolves when this one has ended.
   * @param {number} fromMs
   * @param {number} untilMs
   */
  async playInterval(fromMs, untilMs) {
    this.stopPlayback();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const context = new AudioContext({ sampleRate: SAMPLE_RATE });
    signal.addEventListener("abort", () => context.close());
    let hasPlayed = false;
    try {
      for (let startMs = fromMs; startMs < untilMs && !signal.aborted; startMs += PART_DURATION_MS) {
        const endMs = Math.min(untilMs, startMs + PART_DURATION_MS);
        try {
          await this.#playPart(new WavQueue(context), startMs, endMs, signal);
          hasPlayed = true;
        } catch (error) {
          const isEmpty = error instanceof ApiError && EMPTY_PART_CODES.includes(error.code);
          if (!(isEmpty && (hasPlayed || endMs < untilMs))) throw error;
        }
      }
    } catch (error) {
      if (!signal.aborted) throw error;
    } finally {
      if (!signal.aborted) this.stopPlayback();
    }
  }

  /** @type {(queue: WavQueue, startMs: number, endMs: number, signal: AbortSignal) => Promise<void>} */
  async #playPart(queue, startMs, endMs, signal) {
    const [from, until] = [startMs, endMs].map((time) => new Date(time).toISOString());
    const path = appendQuery("/v1/recording.wav", {
      channel_id: this.channelId,
      from,
      until,
      playback: true,
    });
    const renderPosition = () =>
      signal.aborted || this.showPosition(startMs + queue.getPlayedMs(), queue.isDrained());
    const timer = setInterval(renderPosition, POSITION_INTERVAL_MS);
    renderPosition();
    try {
      await readResponse(path, signal, (chunk) => queue.appendChunk(chunk));
      while (!queue.isDrained() && !signal.aborted)
        await new Promise((resolve) => setTimeout(resolve, POSITION_INTERVAL_MS));
    } finally {
      clearInterval(timer);
    }
  }
}
