// The page's headset: it redeems the link, stores what must survive a reload, and has itself renewed.

import { HeadsetWorker, MAX_TICK_INTERVAL_MS } from "../voice/headset.js";
import { loadCached, storeCached, storeEnrolment } from "./storage.js";

const CHECK_INTERVAL_MS = 3_600_000;
/** Spreads the checks of pages that start together. */
const MAX_FIRST_CHECK_DELAY_MS = 10_000;
const MIN_RETRY_DELAY_MS = 2000;
const MAX_RETRY_DELAY_MS = 60_000;
/** A shorter outage is more likely a congested cell, which further handshakes would keep congested. */
const OUTAGE_DELAY_MS = 15_000;
/** One refusal may come from a relay that was itself removed. */
const MIN_REFUSAL_COUNT = 2;
const ENROLMENT_TIMEOUT_MS = 10_000;
const HTTP_FORBIDDEN = 403;
const HTTP_TOO_MANY_REQUESTS = 429;
const HTTP_SERVER_ERROR = 500;
/** A guest who has no link for this long after the expiry, by the phone's clock, needs no control node to say why. */
const EXPIRY_DELAY_MS = 5000;

/** @typedef {"current" | "renewed" | "refused" | "failed"} CheckOutcome */
/** @typedef {{user_name: string, profile: string, is_pooled: boolean, expires_at: string | null}} Grant */
/**
 * @typedef {object} Observer
 * @property {(message: any) => void} handleEvent
 * @property {(cause: string) => void} handleFailure
 * @property {(reason: string) => void} handleEnrolmentError
 * @property {(reason: "link_refused" | "revoked") => void} handleRefusal
 */

export class PageClient extends HeadsetWorker {
  /** @type {Grant | undefined} */
  grant;
  /** The token was sent, and no control node has answered yet. */
  isEnrolmentDelayed = false;
  /** @type {string[]} */
  relaysOnTcp = [];
  /** The length of the latest suspension, until the worker acknowledges it. */
  suspensionMs = 0;
  hasStorageFailed = false;
  #enrolment;
  #observer;
  /** Infinite before the start, and during a check. */
  #nextCheckAt = Infinity;
  /** The earliest time of a check that an event brings forward. */
  #nextRetryAt = 0;
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  #refusalCount = 0;
  #linkUpAt = performance.now();

  /**
   * @param {import("./storage.js").Enrolment} enrolment It is kept current, for the next start.
   * @param {Observer} observer
   */
  constructor(enrolment, observer) {
    super("/page/worker.js", true);
    this.#enrolment = enrolment;
    this.#observer = observer;
    this.postMessage({ type: "keys", keys: enrolment.keys });
  }

  /** @param {string} cause */
  handleFailure(cause) {
    this.#observer.handleFailure(cause);
  }

  /** @param {any} message */
  handleEvent(message) {
    switch (message.event) {
      case "loaded":
        this.#startHeadset(message.certificate_request).catch(
          (error) => this.isStopped || this.handleFailure(String(error)),
        );
        break;
      case "tick":
        this.#handleTick(Math.max(message.intervalMs, message.monotonicIntervalMs));
        break;
      case "paths":
        this.relaysOnTcp = message.relaysOnTcp;
        break;
      case "state_changed":
        this.#storeChanges({ state: message.state }).then((isStored) =>
          this.postMessage({ type: "state_stored", isStored }),
        );
        break;
      case "grant_changed":
        this.#storeChanges({ grant: message.grant });
        break;
      case "evacuation_message_changed":
        storeCached("evacuationMessage", message.message);
        break;
      case "hashes_changed":
        storeCached("certificateHashes", message.hashes);
        break;
      case "check_requested":
        this.#requestCheck();
        break;
      case "relay_unavailable":
        if (!this.status?.is_link_up) this.#requestCheck();
        break;
      case "check_finished":
        this.#finishCheck(message.outcome);
        break;
    }
    if (!this.isStopped) this.#observer.handleEvent(message);
  }

  /** @param {string} certificateRequest */
  async #startHeadset(certificateRequest) {
    const grant = this.#enrolment.grant ?? (await this.#redeemToken(certificateRequest));
    const [evacuationMessage, hashes] = [
      await loadCached("evacuationMessage"),
      await loadCached("certificateHashes"),
    ];
    if (this.isStopped || !grant) return;
    this.grant = JSON.parse(grant);
    this.postMessage({ type: "grant", grant, state: this.#enrolment.state, evacuationMessage, hashes });
    this.#nextCheckAt = performance.now() + Math.random() * MAX_FIRST_CHECK_DELAY_MS;
    await this.devices.connectWorker();
  }

  /**
   * Returns the grant, or nothing once the observer has the failure. A repeat with the same key is safe.
   * @param {string} certificateRequest
   */
  async #redeemToken(certificateRequest) {
    const body = JSON.stringify({ token: this.#enrolment.token, certificate_request: certificateRequest });
    while (!this.isStopped) {
      const signal = AbortSignal.timeout(ENROLMENT_TIMEOUT_MS);
      const response = await fetch("/enrol", { method: "POST", body, signal }).catch(() => undefined);
      const grant = response?.ok && (await response.text().catch(() => ""));
      if (grant) {
        if (await this.#storeChanges({ grant })) await storeEnrolment("pending", undefined);
        navigator.storage?.persist();
        return grant;
      }
      const status = response?.status ?? HTTP_SERVER_ERROR;
      if (!response?.ok && status < HTTP_SERVER_ERROR && status !== HTTP_TOO_MANY_REQUESTS) {
        const error = await response?.json().catch(() => undefined);
        if (this.isStopped) break;
        if (status === HTTP_FORBIDDEN) this.#observer.handleRefusal("link_refused");
        else this.#observer.handleEnrolmentError(error?.message ?? `HTTP status ${status}`);
        break;
      }
      this.isEnrolmentDelayed = true;
      await new Promise((resolve) => setTimeout(resolve, MIN_RETRY_DELAY_MS));
    }
    return undefined;
  }

  /** @param {Partial<import("./storage.js").Enrolment>} changes */
  async #storeChanges(changes) {
    const write = storeEnrolment("current", Object.assign(this.#enrolment, changes));
    this.hasStorageFailed = await write.then(
      () => false,
      () => true,
    );
    return !this.hasStorageFailed;
  }

  /** @param {number} intervalMs */
  #handleTick(intervalMs) {
    const now = performance.now();
    if (intervalMs > MAX_TICK_INTERVAL_MS) this.suspensionMs = intervalMs;
    if (this.status?.is_link_up) this.#linkUpAt = now;
    else if (now - this.#linkUpAt > OUTAGE_DELAY_MS) this.#requestCheck();
    const hasExpired = Date.now() >= Date.parse(this.grant?.expires_at ?? "");
    if (hasExpired && now - this.#linkUpAt > EXPIRY_DELAY_MS) return this.#observer.handleRefusal("revoked");
    if (now < this.#nextCheckAt) return;
    this.#nextCheckAt = Infinity;
    this.postMessage({ type: "check", primary: this.status?.is_link_up ? this.status.primary : null });
  }

  #requestCheck() {
    if (this.#nextCheckAt < Infinity) this.#nextCheckAt = Math.min(this.#nextCheckAt, this.#nextRetryAt);
  }

  /** @param {CheckOutcome} outcome */
  async #finishCheck(outcome) {
    if (outcome !== "failed") this.#refusalCount = outcome === "refused" ? this.#refusalCount + 1 : 0;
    const isLinkUp = this.status?.is_link_up;
    if (this.#refusalCount >= MIN_REFUSAL_COUNT && !isLinkUp) return this.#observer.handleRefusal("revoked");
    // The next check reports new certificates, and a rotation of the CA proceeds, so they must be durable.
    while (
      (outcome === "renewed" || this.hasStorageFailed) &&
      !this.isStopped &&
      !(await this.#storeChanges({}))
    )
      await new Promise((resolve) => setTimeout(resolve, MAX_RETRY_DELAY_MS));
    const isProgress =
      outcome === "renewed" ||
      (outcome === "current" && isLinkUp) ||
      (outcome === "refused" && this.#refusalCount === 1);
    this.#retryDelayMs = isProgress
      ? MIN_RETRY_DELAY_MS
      : Math.min(1.5 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
    this.#nextRetryAt = performance.now() + this.#retryDelayMs;
    this.#nextCheckAt = outcome === "current" ? performance.now() + CHECK_INTERVAL_MS : this.#nextRetryAt;
  }
}
