// Connects the microphone and the loudspeaker to the Worker.

const SAMPLE_RATE = 48_000;
/** How late the Worker may be before the output has a dropout. */
const RENDER_MARGIN_MS = 16;
/** For a browser that reports no input latency. */
const DEFAULT_INPUT_LATENCY_S = 0.01;
const LATENCY_READING_COUNT = 50;
const MICROPHONE_RETRY_INTERVAL_MS = 2000;

export class AudioDevices {
  /** Why there is no microphone; empty while there is one. */
  microphoneProblem = "the browser is waiting for permission to use the microphone";
  #context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });
  /** @type {AudioWorkletNode | undefined} */
  #node;
  /** @type {{track: MediaStreamTrack, source?: AudioNode} | undefined} */
  #microphone;
  #nextMicrophoneAttemptAt = Infinity;
  isPermissionDenied = false;
  /** @type {number[]} In seconds, newest first. */
  #outputLatencies = [];
  #worker;
  #cancelsEcho;

  /**
   * @param {Worker} worker
   * @param {boolean} cancelsEcho
   */
  constructor(worker, cancelsEcho) {
    this.#worker = worker;
    this.#cancelsEcho = cancelsEcho;
  }

  async connectWorker() {
    await this.#context.audioWorklet.addModule("/voice/worklet.js");
    this.#node = new AudioWorkletNode(this.#context, "voice", {
      channelCount: 1,
      channelCountMode: "explicit",
      outputChannelCount: [1],
    });
    const { port1, port2 } = new MessageChannel();
    const leadMs = this.#context.baseLatency * 1000 + RENDER_MARGIN_MS;
    this.#worker.postMessage({ type: "worklet", port: port1, leadMs }, [port1]);
    this.#node.port.postMessage(null, [port2]);
    this.#node.connect(this.#context.destination);
    this.#openMicrophone();
  }

  /** Call it often. It resumes a suspended output, and replaces a microphone that was unplugged. */
  repairDevices() {
    if (this.isOutputBlocked() && navigator.userActivation.hasBeenActive)
      this.#context.resume().catch(() => {});
    if (this.#microphone?.track.readyState === "ended") {
      this.#closeMicrophone();
      [this.microphoneProblem, this.#nextMicrophoneAttemptAt] = ["the microphone was disconnected", 0];
    }
    if (performance.now() >= this.#nextMicrophoneAttemptAt) this.#openMicrophone();
  }

  isOutputBlocked() {
    return this.#context.state !== "running";
  }

  measureLatencies() {
    // A single reading varies by several milliseconds, and each change would shift the playout schedule.
    const readings = [this.#context.outputLatency ?? 0, ...this.#outputLatencies].slice(
      0,
      LATENCY_READING_COUNT,
    );
    const outputLatency = readings.toSorted((left, right) => left - right)[readings.length >> 1];
    this.#outputLatencies = readings;
    const settings = /** @type {{latency?: number} | undefined} */ (this.#microphone?.track.getSettings());
    return {
      inputLatencyMs: (settings?.latency || DEFAULT_INPUT_LATENCY_S) * 1000,
      // Measured: the output takes about half a buffer longer than `outputLatency`. The rest is a margin.
      outputLatencyMs: (outputLatency + this.#context.baseLatency) * 1000,
    };
  }

  closeDevices() {
    this.#closeMicrophone();
    this.#context.close();
  }

  async #openMicrophone() {
    this.#nextMicrophoneAttemptAt = Infinity;
    try {
      // Asking again after a refusal would repeat the browser's prompt.
      if (
        this.isPermissionDenied &&
        (await navigator.permissions.query({ name: "microphone" })).state !== "granted"
      )
        throw new DOMException("", "NotAllowedError");
      const stream = await navigator.mediaDevices.getUserMedia({
        // The engine has its own gain control.
        audio: {
          echoCancellation: this.#cancelsEcho,
          noiseSuppression: true,
          autoGainControl: false,
          channelCount: 1,
        },
      });
      this.#microphone = { track: stream.getAudioTracks()[0] };
      if (this.#context.state === "closed") return this.#closeMicrophone();
      this.#microphone.source = this.#connectMicrophone(stream);
      [this.microphoneProblem, this.isPermissionDenied] = ["", false];
      // A page that captures may play without a click.
      this.#context.resume().catch(() => {});
    } catch (error) {
      this.#closeMicrophone();
      this.isPermissionDenied = error instanceof DOMException && error.name === "NotAllowedError";
      this.microphoneProblem = this.isPermissionDenied
        ? "the microphone is blocked. Allow it in the browser's settings for this site"
        : "no microphone works. Connect one";
      this.#nextMicrophoneAttemptAt = performance.now() + MICROPHONE_RETRY_INTERVAL_MS;
    }
  }

  /**
   * A track processor saves up to 100 ms over capture in the worklet, but does not resample.
   * @param {MediaStream} stream
   */
  #connectMicrophone(stream) {
    const [track] = stream.getAudioTracks();
    const { MediaStreamTrackProcessor } = /** @type {any} */ (globalThis);
    if (MediaStreamTrackProcessor && track.getSettings().sampleRate === SAMPLE_RATE) {
      const { readable } = new MediaStreamTrackProcessor({ track });
      this.#worker.postMessage({ type: "microphone", readable }, [readable]);
      return undefined;
    }
    const source = this.#context.createMediaStreamSource(stream);
    source.connect(/** @type {AudioNode} */ (this.#node));
    return source;
  }

  #closeMicrophone() {
    this.#microphone?.track.stop();
    this.#microphone?.source?.disconnect();
    this.#microphone = undefined;
  }
}
