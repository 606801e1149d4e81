// The page's end of one run of a headset's Worker.

import { AudioDevices } from "./devices.js";

export const WORKER_CHECK_INTERVAL_MS = 500;
/** A longer interval between the ticks of the Worker is a suspension. */
export const MAX_TICK_INTERVAL_MS = 5000;
/** The Worker has failed if it misses this many checks. Counting checks excuses a page that was suspended. */
const MAX_MISSED_CHECK_COUNT = 3;
const DEPARTURE_TIMEOUT_MS = 1000;

/** @typedef {{name: string, can_speak: boolean, is_speech_restricted?: boolean, is_selected: boolean, volume_percent: number, priority: boolean, safety_critical: boolean, recorded: boolean, patched_with: string[], emergency_of: string | null, talkers: {name: string}[]}} ChannelStatus */
/**
 * The `status` event of every client; see `docs/headset.md`.
 * @typedef {object} HeadsetStatus
 * @property {string} user
 * @property {boolean} is_link_up
 * @property {boolean} is_replaced
 * @property {boolean} is_signed_out
 * @property {boolean} is_fallback
 * @property {string | null} primary
 * @property {number} volume_percent
 * @property {number | null} battery_percent
 * @property {{site: string, is_drill: boolean, is_confirmed: boolean} | null} [evacuation]
 * @property {boolean} muted
 * @property {boolean} is_talking
 * @property {boolean} is_microphone_lost
 * @property {boolean} is_earpiece_lost
 * @property {ChannelStatus[]} channels
 * @property {{user: string, state: "calling" | "ringing" | "active", has_talk_button: boolean} | null} call
 * @property {string[]} alarms
 * @property {string[]} lost_members
 * @property {string[]} emergencies
 * @property {{user: string, is_delivered: boolean}} [own_emergency]
 */

export class HeadsetWorker {
  /** @type {HeadsetStatus | undefined} */
  status;
  isStopped = false;
  #missedCheckCount = 0;
  #worker;

  /**
   * @param {string} path
   * @param {boolean} cancelsEcho
   */
  constructor(path, cancelsEcho) {
    this.#worker = new Worker(path, { type: "module" });
    this.devices = new AudioDevices(this.#worker, cancelsEcho);
    this.#worker.onmessage = ({ data }) => this.isStopped || this.#handleMessage(data);
    this.#worker.onerror = (event) => {
      event.preventDefault();
      if (!this.isStopped) this.handleFailure(event.message ?? "the voice module did not load");
    };
  }

  /** @param {any} _message Any event of the Worker. */
  handleEvent(_message) {}

  /** @param {string} _cause */
  handleFailure(_cause) {}

  /** @param {{type: string} & Record<string, unknown>} message */
  postMessage(message) {
    this.#worker.postMessage(message);
  }

  /** @param {string} command */
  sendCommand(command) {
    this.postMessage({ type: "command", command });
  }

  /** The Worker first announces its departure, so that no crew gets an alarm. */
  stopWorker() {
    this.isStopped = true;
    this.sendCommand("quit");
    this.devices.closeDevices();
    setTimeout(() => this.#worker.terminate(), DEPARTURE_TIMEOUT_MS);
  }

  /** To a crew, the headset is lost. */
  terminateWorker() {
    this.isStopped = true;
    this.devices.closeDevices();
    this.#worker.terminate();
  }

  /** Call it every `WORKER_CHECK_INTERVAL_MS`. */
  checkWorker() {
    if (this.status && ++this.#missedCheckCount > 4 * MAX_MISSED_CHECK_COUNT)
      this.handleFailure("the voice module does not respond");
  }

  isResponding() {
    return this.#missedCheckCount < MAX_MISSED_CHECK_COUNT;
  }

  /** Returns the status only while the engine's own cues are audible. */
  getAudibleStatus() {
    const isAudible =
      this.isResponding() && !this.devices.isOutputBlocked() && !this.status?.is_earpiece_lost;
    return isAudible ? this.status : undefined;
  }

  /** @param {any} message */
  #handleMessage(message) {
    if (message.event === "status") this.status = message;
    if (message.event === "tick") {
      this.#missedCheckCount = 0;
      this.devices.repairDevices();
      this.postMessage({ type: "heartbeat", ...this.devices.measureLatencies() });
    }
    this.handleEvent(message);
  }
}
