// On the audio thread: plays the blocks that the Worker renders, and reports each position to it.

const { registerProcessor, AudioWorkletProcessor } = /** @type {any} */ (globalThis);

/** Inaudible. Chromium moves a silent output to a timer, and then loses the start of the next sound. */
const KEEP_ALIVE_OFFSET = 1e-6;

class VoiceProcessor extends AudioWorkletProcessor {
  /** @type {MessagePort | undefined} */
  #workerPort;
  /** @type {{index: number, samples: Float32Array}[]} */
  #blocks = [];
  #index = 0;
  #dropoutCount = 0;

  constructor() {
    super();
    this.port.onmessage = (/** @type {MessageEvent} */ { ports }) => {
      this.#workerPort = ports[0];
      this.#workerPort.onmessage = ({ data }) => {
        if (data.index < this.#index) this.#dropoutCount++;
        else this.#blocks.push(data);
      };
    };
  }

  /**
   * @param {Float32Array[][]} inputs
   * @param {Float32Array[][]} outputs
   */
  process([[input]], [[output]]) {
    if (this.#blocks[0]?.index === this.#index) output.set(this.#blocks.shift()?.samples ?? []);
    output[0] += KEEP_ALIVE_OFFSET;
    this.#workerPort?.postMessage({ index: this.#index++, input, dropoutCount: this.#dropoutCount });
    return true;
  }
}

registerProcessor("voice", VoiceProcessor);
