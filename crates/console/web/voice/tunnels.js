// In the Worker: one WebTransport session to each relay that the engine sends to.
//
// Chromium delays every handshake of a page exponentially in its failed ones of the last 5 minutes. So
// a relay is dialled freely only while an answer over HTTPS confirms that it runs.

/** `TUNNEL_PATH` of the transport crate. */
export const TUNNEL_PATH = "/tunnel/1";
export const MAX_QUEUED_FRAGMENT_COUNT = 4;
/** A session that has answered nothing for this long gets a replacement, since it cannot change networks. */
export const SILENCE_TIMEOUT_MS = 1500;
/** A datagram that the browser's congestion control holds for this long is of no use. */
const MAX_DATAGRAM_AGE_MS = 200;
const DATAGRAM_BUFFER_COUNT = 256;
const CONFIRMATION_LIFETIME_MS = 3000;
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 60_000;
const FAILURE_WINDOW_MS = 300_000;
/** The longest pause between handshakes while no relay answers. With more attempts, Chromium's delay exceeds it. */
const MAX_OUTAGE_DELAY_MS = 8000;
/** Chromium's delay after one failure. It doubles with each further one. */
const MIN_BROWSER_DELAY_MS = 10;
const MAX_DIAL_COUNT = 2;

/** @typedef {{address: string, is_reachable: boolean, certificate_hashes: string[]}} Relay */

/** Failed handshakes, each of which doubles the delay before the next attempt. */
class Backoff {
  /** @type {number[]} */
  #failureTimes = [];

  recordFailure() {
    const now = performance.now();
    this.#failureTimes = [now, ...this.#failureTimes.filter((time) => now - time < FAILURE_WINDOW_MS)];
  }

  hasElapsed(maxDelayMs = MAX_RETRY_DELAY_MS) {
    const delayMs = Math.min(MIN_RETRY_DELAY_MS * 2 ** (this.#failureTimes.length - 1), maxDelayMs);
    return performance.now() >= (this.#failureTimes[0] ?? -Infinity) + delayMs;
  }

  /** Like `hasElapsed`, but Chromium's own delay counts towards `MAX_OUTAGE_DELAY_MS`. */
  hasOutageDelayElapsed() {
    const browserDelayMs = MIN_BROWSER_DELAY_MS * 2 ** (this.#failureTimes.length - 1);
    return this.hasElapsed(Math.max(MAX_OUTAGE_DELAY_MS - browserDelayMs, MIN_RETRY_DELAY_MS));
  }
}

class Tunnel {
  /** @type {WebTransportHash[]} */
  hashes = [];
  /** When the relay was last known to run. */
  confirmedAt = -Infinity;
  backoff = new Backoff();
  isDialling = false;
  dialledAt = 0;
  /** @type {{transport: WebTransport, writer: WritableStreamDefaultWriter} | undefined} */
  #session;
  /** @type {Uint8Array[]} Sent once a session opens. */
  #queuedFragments = [];
  #unansweredSince = Infinity;
  #address;
  #handleFragment;

  /**
   * @param {string} address
   * @param {(address: string, fragment: Uint8Array) => void} handleFragment
   */
  constructor(address, handleFragment) {
    this.#address = address;
    this.#handleFragment = handleFragment;
  }

  /** @param {Uint8Array} fragment */
  sendFragment(fragment) {
    this.#unansweredSince = Math.min(this.#unansweredSince, performance.now());
    if (!this.#session)
      this.#queuedFragments = [...this.#queuedFragments, fragment].slice(-MAX_QUEUED_FRAGMENT_COUNT);
    else if ((this.#session.writer.desiredSize ?? 0) > -DATAGRAM_BUFFER_COUNT)
      this.#session.writer.write(fragment).catch(() => {});
  }

  isConfirmed() {
    return performance.now() - this.confirmedAt <= CONFIRMATION_LIFETIME_MS;
  }

  isAwaited() {
    return this.#unansweredSince < Infinity;
  }

  isWorking() {
    return !!this.#session && performance.now() - this.#unansweredSince <= SILENCE_TIMEOUT_MS;
  }

  needsSession() {
    return !this.isDialling && !this.isWorking();
  }

  closeSession() {
    this.#session?.transport.close();
    this.#session = undefined;
  }

  /** The previous session carries datagrams until the new one is open. */
  async openSession() {
    [this.isDialling, this.dialledAt] = [true, performance.now()];
    try {
      const transport = new WebTransport(`https://${this.#address}${TUNNEL_PATH}`, {
        serverCertificateHashes: this.hashes,
        congestionControl: "low-latency",
      });
      transport.closed.catch(() => {});
      await transport.ready;
      const datagrams = Object.assign(/** @type {any} */ (transport.datagrams), {
        incomingHighWaterMark: DATAGRAM_BUFFER_COUNT,
        incomingMaxBufferedDatagrams: DATAGRAM_BUFFER_COUNT,
        outgoingHighWaterMark: DATAGRAM_BUFFER_COUNT,
        outgoingMaxBufferedDatagrams: DATAGRAM_BUFFER_COUNT,
        outgoingMaxAge: MAX_DATAGRAM_AGE_MS,
      });
      this.backoff = new Backoff();
      this.#session?.transport.close();
      this.#session = { transport, writer: (datagrams.writable ?? datagrams.createWritable()).getWriter() };
      this.#unansweredSince = Infinity;
      this.#queuedFragments.splice(0).forEach((fragment) => this.sendFragment(fragment));
      this.#receiveFragments(transport);
    } finally {
      this.isDialling = false;
    }
  }

  /** @param {WebTransport} transport */
  async #receiveFragments(transport) {
    const reader = transport.datagrams.readable.getReader();
    for (;;) {
      const result = await reader.read().catch(() => undefined);
      if (!result?.value) break;
      this.#unansweredSince = Infinity;
      this.#handleFragment(this.#address, result.value);
    }
    if (this.#session?.transport === transport) this.#session = undefined;
  }
}

export class Tunnels {
  /** @type {Map<string, Tunnel>} */
  #tunnels = new Map();
  #backoff = new Backoff();
  #isDiallingUnconfirmed = false;
  #confirmedDialCount = 0;
  #receivedAt = -Infinity;
  /** A confirmed relay's handshake has failed, and no relay has sent anything since it started. */
  #isOutage = false;
  #handleFragment;
  #requestRelays;

  /**
   * @param {(address: string, fragment: Uint8Array) => void} handleFragment
   * @param {(address: string) => void} requestRelays Asks for a call of `updateRelay` or `updateRelays`.
   */
  constructor(handleFragment, requestRelays) {
    this.#handleFragment = (/** @type {string} */ address, /** @type {Uint8Array} */ fragment) => {
      [this.#receivedAt, this.#isOutage] = [performance.now(), false];
      handleFragment(address, fragment);
    };
    this.#requestRelays = requestRelays;
  }

  /** @param {Relay[]} relays Empty if no control node answered. */
  updateRelays(relays) {
    for (const [address, tunnel] of this.#tunnels)
      if (!relays.some((relay) => relay.address === address)) tunnel.confirmedAt = -Infinity;
    relays.forEach((relay) => this.updateRelay(relay));
  }

  /** @param {Relay} relay */
  updateRelay({ address, is_reachable, certificate_hashes }) {
    const tunnel = this.#tunnels.get(address) ?? new Tunnel(address, this.#handleFragment);
    this.#tunnels.set(address, tunnel);
    if (is_reachable && tunnel.confirmedAt === -Infinity) tunnel.backoff = new Backoff();
    tunnel.confirmedAt = is_reachable ? performance.now() : -Infinity;
    if (certificate_hashes.length)
      tunnel.hashes = certificate_hashes.map((base64) => ({
        algorithm: "sha-256",
        value: Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)),
      }));
  }

  /** @param {string} address */
  findTunnel(address) {
    return this.#tunnels.get(address);
  }

  /**
   * @param {string} address
   * @param {Uint8Array} fragment
   */
  sendFragment(address, fragment) {
    const tunnel = this.#tunnels.get(address);
    tunnel?.sendFragment(fragment);
    if (tunnel && !tunnel.needsSession()) return;
    this.#requestRelays(address);
    this.dialIfDue(address);
  }

  /** @param {string} address */
  dialIfDue(address) {
    const tunnel = this.#tunnels.get(address);
    if (!tunnel?.hashes.length || !tunnel.needsSession()) return;
    if (this.#isOutage) this.#dialNextRelay();
    else if (tunnel.backoff.hasElapsed()) this.#dialRelay(tunnel);
  }

  /** Tries one of the relays in use at a time, because each failure doubles Chromium's delay. */
  #dialNextRelay() {
    const tunnels = [...this.#tunnels.values()].filter(
      (tunnel) => tunnel.hashes.length && tunnel.isAwaited(),
    );
    if (tunnels.some((tunnel) => tunnel.isDialling) || !this.#backoff.hasOutageDelayElapsed()) return;
    tunnels.sort((first, second) => first.dialledAt - second.dialledAt);
    const tunnel = tunnels.find((candidate) => candidate.isConfirmed()) ?? tunnels[0];
    if (tunnel) this.#dialRelay(tunnel);
  }

  /** @param {Tunnel} tunnel */
  async #dialRelay(tunnel) {
    const isUnconfirmed = !tunnel.isConfirmed();
    if (isUnconfirmed && (this.#isDiallingUnconfirmed || !this.#backoff.hasElapsed())) return;
    if (!isUnconfirmed && this.#confirmedDialCount >= MAX_DIAL_COUNT) return;
    this.#isDiallingUnconfirmed ||= isUnconfirmed;
    this.#confirmedDialCount += Number(!isUnconfirmed);
    await tunnel.openSession().catch(() => {
      [tunnel.backoff, this.#backoff].forEach((backoff) => backoff.recordFailure());
      this.#isOutage ||= !isUnconfirmed && this.#receivedAt < tunnel.dialledAt;
    });
    this.#confirmedDialCount -= Number(!isUnconfirmed);
    this.#isDiallingUnconfirmed &&= !isUnconfirmed;
  }
}
