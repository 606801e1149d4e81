// The page's end of the headset: it starts the Worker, supplies its certificate, and holds its status.

import {
  ApiError,
  canChange,
  getJson,
  getToken,
  linkParameters,
  moveSession,
  postJson,
  sendRequest,
  server,
  takeLinkParameter,
} from "../api.js";
import { formatError, formatShortTime, showToast } from "../dom.js";
import { updateScreenLock } from "../suspension.js";
import { startInterval, startTimeout } from "../timers.js";
import { store } from "../store.js";
import { HAS_VOICE_MODULE } from "./build.js";
import { HeadsetWorker, MAX_TICK_INTERVAL_MS, WORKER_CHECK_INTERVAL_MS } from "./headset.js";
import { getSettings } from "./settings.js";

const STATE_KEY = "quayvox-voice-state-1";
/** In characters. The list of changes takes the other half of a link. */
const MAX_MOVED_STATE_LENGTH = 200_000;
/** The headset takes it for damaged, and so selects none of several channels. */
const UNKNOWN_STATE = "[0]";
const SESSION_TOKEN_PATTERN = /^qv[so]1\./;
/** A new grant brings the next CA of a rotation, and new relays. */
const GRANT_INTERVAL_MS = 30_000;
const RETRY_INTERVAL_MS = 1000;
const LOAD_TIMEOUT_MS = 1500;
/** For this long after a start, a missing link or device is no alarm. */
const START_TIMEOUT_MS = 5000;
const CLOCK_REQUEST_TIMEOUT_MS = 2000;
const DATE_HEADER_RESOLUTION_MS = 1000;
const DEPARTURE_DELAY_MS = 200;

/** @typedef {import("./headset.js").ChannelStatus} ChannelStatus */
/** @typedef {import("./headset.js").HeadsetStatus} HeadsetStatus */
/** @typedef {{title: string, cause: string}} Problem */

const updates = new EventTarget();

/** @type {(listener: () => void, signal?: AbortSignal) => void} */
export const subscribeToVoice = (listener, signal) =>
  updates.addEventListener("update", listener, { signal });

export const publishVoiceUpdate = () => updates.dispatchEvent(new Event("update"));

/**
 * Resolves to bounds of the control node's clock minus `performance.now`, which are NaN with no answer.
 * @returns {Promise<{origin: string, minOffsetMs: number, maxOffsetMs: number}>}
 */
async function measureClockOffset() {
  const [origin, sentAt] = [server.origin, performance.now()];
  const signal = AbortSignal.timeout(CLOCK_REQUEST_TIMEOUT_MS);
  const response = await sendRequest("/v1/session", { signal }).catch(() => undefined);
  const time = Date.parse(response?.headers.get("Date") ?? "");
  const maxOffsetMs = time + DATE_HEADER_RESOLUTION_MS - sentAt;
  return { origin, minOffsetMs: time - performance.now(), maxOffsetMs };
}

/** One run of the Worker. */
class WorkerClient extends HeadsetWorker {
  /** Why the Worker has no certificate yet. */
  grantProblem = "";
  #certificateRequest = "";
  /** The user and headset of the certificate. */
  #identity = "";
  #nextGrantAt = Infinity;
  /** Measured again at each grant, because the clocks drift. */
  #clockOffset = measureClockOffset();

  constructor() {
    super("/voice/worker.js", getSettings().cancelsEcho);
    this.#watchLoading();
  }

  /** @param {string} cause */
  handleFailure(cause) {
    if (this.#needsOtherOrigin()) moveSession(server.origin);
    else restartVoice(cause);
  }

  /** A Worker loads only from the control node that served the page, which may have failed. */
  #needsOtherOrigin() {
    return !this.#certificateRequest && server.origin !== location.origin;
  }

  /** A node that hangs causes no error. */
  #watchLoading() {
    startTimeout(() => {
      if (this.isStopped || this.#certificateRequest) return;
      if (this.#needsOtherOrigin() && store.isLive) moveSession(server.origin);
      else this.#watchLoading();
    }, LOAD_TIMEOUT_MS);
  }

  /** @param {any} message */
  handleEvent(message) {
    switch (message.event) {
      case "loaded":
        this.#certificateRequest = message.certificate_request;
        return this.#renewGrant();
      case "tick":
        this.#checkSuspension(message);
        return performance.now() >= this.#nextGrantAt && this.#renewGrant();
      case "status":
        if (message.is_link_up) voice.failure = "";
        return publishVoiceUpdate();
      case "relays_needed":
        return getJson("/v1/voice/relays")
          .catch(() => [])
          .then((relays) => this.postMessage({ type: "relays", relays }));
      case "relay_unavailable":
        // The headset may have been revoked, or its CA retired.
        if (this.#nextGrantAt < Infinity)
          this.#nextGrantAt = Math.min(this.#nextGrantAt, performance.now() + RETRY_INTERVAL_MS);
        return;
      case "state_changed":
        return this.postMessage({ type: "state_stored", isStored: this.#storeState(message.state) });
      case "request_unconfirmed":
        return showToast(`The call was not confirmed; try again: ${message.reason}`);
      case "request_refused":
        return showToast(`The call failed: ${message.reason}`);
      case "error":
        return showToast(formatError(message.message));
    }
  }

  /** @param {{intervalMs: number, monotonicIntervalMs: number}} tick */
  async #checkSuspension({ intervalMs, monotonicIntervalMs }) {
    const durationMs = Math.max(intervalMs, monotonicIntervalMs);
    if (durationMs <= MAX_TICK_INTERVAL_MS) return;
    const message = `this page was suspended for ${Math.round(durationMs / 1000)} s, until ${formatShortTime(Date.now())}. Keep it visible and the screen unlocked`;
    if (monotonicIntervalMs <= MAX_TICK_INTERVAL_MS) {
      // The machine has slept, or its clock has stepped. Only another host's clock can exclude a sleep.
      const [before, after] = await Promise.all([this.#clockOffset, measureClockOffset()]);
      const maxGapMs = monotonicIntervalMs + after.maxOffsetMs - before.minOffsetMs;
      if (before.origin === after.origin && maxGapMs <= MAX_TICK_INTERVAL_MS) return;
    }
    if (!this.isStopped) voice.suspension = message;
  }

  async #renewGrant() {
    this.#nextGrantAt = Infinity;
    try {
      const grant = await postJson("/v1/voice", { certificate_request: this.#certificateRequest });
      const [previousIdentity, identity] = [this.#identity, `${grant.user}-${grant.headset}`];
      if (this.isStopped) return;
      if (previousIdentity && previousIdentity !== identity)
        return restartVoice("this page's headset was revoked");
      this.#identity = identity;
      this.#clockOffset = measureClockOffset();
      const state = sessionStorage.getItem(`${STATE_KEY}:${identity}`);
      this.postMessage({
        type: "grant",
        grant,
        state: state ? Uint8Array.from(JSON.parse(state)) : undefined,
      });
      [this.grantProblem, this.#nextGrantAt] = ["", performance.now() + GRANT_INTERVAL_MS];
      if (!previousIdentity) await this.devices.connectWorker();
    } catch (error) {
      if (!(error instanceof ApiError) && !this.isStopped) return restartVoice(formatError(error));
      [this.grantProblem, this.#nextGrantAt] = [formatError(error), performance.now() + RETRY_INTERVAL_MS];
    }
  }

  /** @param {Uint8Array} state */
  #storeState(state) {
    try {
      sessionStorage.setItem(`${STATE_KEY}:${this.#identity}`, JSON.stringify([...state]));
      return true;
    } catch {
      return false;
    }
  }
}

export const voice = {
  isOn: false,
  client: /** @type {WorkerClient | undefined} */ (undefined),
  /** Why the Worker was restarted, until its successor has a link. */
  failure: "",
  /** Describes the latest suspension, until the dispatcher acknowledges it. */
  suspension: "",
  startedAt: 0,
};

/** Returns why this page can have no voice, or the empty string. */
export function explainUnavailability() {
  if (!canChange()) return "Voice needs the dispatcher role.";
  if (!HAS_VOICE_MODULE)
    return "This build has no browser voice. To add it, build the control nodes' binary with `make build` or `make package`.";
  if (!SESSION_TOKEN_PATTERN.test(getToken() ?? ""))
    return "Voice needs an account. Sign in with a name and password.";
  return "WebTransport" in globalThis
    ? ""
    : "Voice needs a browser with WebTransport, such as Chrome, Edge or Firefox.";
}

/** Call it after sign-in. The talk channel and a call then survive a move to another control node. */
export function adoptMovedState() {
  for (const [identity, state] of JSON.parse(takeLinkParameter("headsets") ?? "[]"))
    sessionStorage.setItem(`${STATE_KEY}:${identity}`, state);
  Object.defineProperty(linkParameters, "headsets", {
    get: serializeStates,
    enumerable: true,
    configurable: true,
  });
}

function serializeStates() {
  const entries = Object.entries(sessionStorage).filter(([key]) => key.startsWith(`${STATE_KEY}:`));
  const isTooLong = JSON.stringify(entries).length > MAX_MOVED_STATE_LENGTH;
  return JSON.stringify(
    entries.map(([key, state]) => [key.split(":")[1], isTooLong ? UNKNOWN_STATE : state]),
  );
}

export function startVoice() {
  stopVoice();
  Object.assign(voice, { isOn: true, client: new WorkerClient(), startedAt: performance.now() });
  publishVoiceUpdate();
}

export function stopVoice() {
  voice.client?.stopWorker();
  Object.assign(voice, { isOn: false, client: undefined, failure: "", suspension: "" });
  publishVoiceUpdate();
}

/** @param {string} cause */
function restartVoice(cause) {
  console.warn("voice restarts:", cause);
  voice.client?.stopWorker();
  Object.assign(voice, { client: undefined, failure: cause });
  publishVoiceUpdate();
  startTimeout(() => voice.isOn && (voice.client ??= new WorkerClient()), RETRY_INTERVAL_MS);
}

/** @type {(command: string) => void} */
export const sendCommand = (command) => voice.client?.sendCommand(command);

export const isStarting = () => !voice.failure && performance.now() - voice.startedAt < START_TIMEOUT_MS;

/** @returns {Problem | undefined} What keeps this page from hearing or speaking. */
export function findProblem() {
  const { isOn, client, failure } = voice;
  if (!isOn) return undefined;
  /** @type {(cause: string) => Problem} */
  const describeOutage = (cause) => ({ title: "Cannot hear or talk", cause });
  if (!client || failure) return describeOutage(`voice is restarting after an error: ${failure}`);
  const { status, devices, grantProblem } = client;
  if (!status) return describeOutage(grantProblem || "the voice module has not started");
  if (!client.isResponding()) return describeOutage("the voice module does not respond");
  if (status.is_replaced) return describeOutage("another tab has taken over this session's voice");
  if (!status.is_link_up)
    return describeOutage("no relay answers. This browser must reach the relays' UDP port");
  if (devices.isOutputBlocked())
    return { title: "Cannot hear", cause: "the browser blocks sound. Click anywhere on this page" };
  if (status.is_earpiece_lost) return { title: "Cannot hear", cause: "the sound output has stopped" };
  const cause =
    devices.microphoneProblem || (status.is_microphone_lost && "the microphone delivers no sound");
  if (cause) return { title: "Cannot talk", cause };
  // From now on, each problem is an alarm.
  voice.startedAt = -Infinity;
  return undefined;
}

// The Worker ends with the page, which therefore waits while the Worker announces its departure.
addEventListener("pagehide", () => {
  const deadline = performance.now() + (voice.client ? DEPARTURE_DELAY_MS : 0);
  stopVoice();
  while (performance.now() < deadline);
});

document.addEventListener("visibilitychange", () => updateScreenLock(voice.isOn));

startInterval(() => {
  updateScreenLock(voice.isOn);
  if (!voice.isOn) return;
  voice.client?.checkWorker();
  publishVoiceUpdate();
}, WORKER_CHECK_INTERVAL_MS);

export const getAudibleStatus = () => voice.client?.getAudibleStatus();

export const isPlayingEmergency = () => !!getAudibleStatus()?.emergencies.length;
