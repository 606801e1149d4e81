// In a Worker: runs the headset. It passes audio, datagrams and commands to the WebAssembly module,
// and makes no decision about speech. Neither audio nor datagrams pass through the page's thread.

import { BrowserHeadset } from "./engine.js";

const BLOCK_SAMPLE_COUNT = 128;
const SAMPLES_PER_MS = 48;
const STATUS_INTERVAL_MS = 100;
/** A page that hangs cannot report the release of the talk button. */
const PAGE_TIMEOUT_MS = 2000;

/** @type {BrowserHeadset | undefined} */
export let headset;
/** How many blocks are rendered before the audio thread needs them. */
let leadBlockCount = 0;
let dropoutCount = 0;
/** When the talk button counts as released, unless the page confirms it again. */
let pressExpiresAt = Infinity;

/** @type {(relay: string, fragment: Uint8Array) => void} */
export const handleFragment = (relay, fragment) =>
  headset?.handleFragment(performance.now(), relay, fragment);

/**
 * @param {import("./engine.js").DeviceKey} key
 * @param {string} grantJson
 * @param {Uint8Array | undefined} state
 * @param {Pick<import("./engine.js").Host, "sendFragment" | "writeGrant">} outputs
 */
export function startHeadset(key, grantJson, state, outputs) {
  /** @type {import("./engine.js").Host} */
  const host = {
    ...outputs,
    publishEvent: (json) => postMessage({ ...JSON.parse(json), output_dropout_count: dropoutCount }),
    writeEvacuationMessage: (message) => postMessage({ event: "evacuation_message_changed", message }),
    writeState: (state) => postMessage({ event: "state_changed", state }),
  };
  headset = new BrowserHeadset(performance.now(), host, key, grantJson, state);
}

/** @param {string} command */
function executeCommand(command) {
  try {
    headset?.executeCommand(performance.now(), command);
  } catch (error) {
    if (!(error instanceof Error) || error instanceof WebAssembly.RuntimeError) throw error;
    postMessage({ event: "error", command, message: error.message });
  }
}

/** @type {Record<string, (message: any) => unknown>} */
const HANDLERS = {
  state_stored: ({ isStored }) => headset?.finishStateWrite(performance.now(), isStored),
  command({ command }) {
    if (command === "press") pressExpiresAt = performance.now() + PAGE_TIMEOUT_MS;
    if (command === "release") pressExpiresAt = Infinity;
    [command, "status"].forEach(executeCommand);
  },
  heartbeat({ inputLatencyMs, outputLatencyMs }) {
    if (pressExpiresAt < Infinity) pressExpiresAt = performance.now() + PAGE_TIMEOUT_MS;
    headset?.setLatencies(
      inputLatencyMs,
      outputLatencyMs + (leadBlockCount * BLOCK_SAMPLE_COUNT) / SAMPLES_PER_MS,
    );
  },
  /** @param {{port: MessagePort, leadMs: number}} message */
  worklet({ port, leadMs }) {
    leadBlockCount = Math.ceil((leadMs * SAMPLES_PER_MS) / BLOCK_SAMPLE_COUNT);
    const samples = new Float32Array(BLOCK_SAMPLE_COUNT);
    port.onmessage = ({ data }) => {
      dropoutCount = data.dropoutCount;
      headset?.renderAudio(performance.now(), samples);
      port.postMessage({ index: data.index + leadBlockCount, samples });
      if (data.input) headset?.captureAudio(performance.now(), data.input);
    };
  },
  /** @param {{readable: ReadableStream<AudioData>}} message */
  async microphone({ readable }) {
    for await (const audio of readable) {
      const samples = new Float32Array(audio.numberOfFrames);
      audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      audio.close();
      headset?.captureAudio(performance.now(), samples);
    }
  },
};

/** @param {typeof HANDLERS} handlers For the message types that are not common to all Workers. */
export function listenForMessages(handlers) {
  onmessage = ({ data }) => (HANDLERS[data.type] ?? handlers[data.type])(data);
  // The page restarts the Worker after an error.
  onunhandledrejection = ({ reason }) => reportError(reason);
}

/** @param {import("./engine.js").DeviceKey} key */
export function announceKey(key) {
  postMessage({ event: "loaded", certificate_request: key.getCertificateRequest() });
  // `performance.now` may stop while the machine sleeps.
  let [tickTime, monotonicTickTime] = [Date.now(), performance.now()];
  // Unlike the page's timers, this one keeps its rate in a hidden tab.
  setInterval(() => {
    if (performance.now() > pressExpiresAt) HANDLERS.command({ command: "release" });
    executeCommand("status");
    const [intervalMs, monotonicIntervalMs] = [Date.now() - tickTime, performance.now() - monotonicTickTime];
    postMessage({ event: "tick", intervalMs, monotonicIntervalMs });
    [tickTime, monotonicTickTime] = [Date.now(), performance.now()];
  }, STATUS_INTERVAL_MS);
}
