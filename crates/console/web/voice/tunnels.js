// In the Worker: one WebTransport session to each relay that the engine sends to.
//
// Chromium delays every handshake of a page exponentially in its failed ones of the last 5 minutes. So
// a relay is dialled freely only while a control node confirms that it runs.

/** `TUNNEL_PATH` of the transport crate. */
const TUNNEL_PATH = "/tunnel/1";
const MAX_QUEUED_FRAGMENT_COUNT = 4;
/** A session that has answered nothing for this long gets a replacement, since it cannot change networks. */
const SILENCE_TIMEOUT_MS = 1500;
/** A datagram that the browser's congestion control holds for this long is of no use. */
const MAX_DATAGRAM_AGE_MS = 200;
const DATAGRAM_BUFFER_COUNT = 256;
const CONFIRMATION_LIFETIME_MS = 3000;
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 60_000;
const FAILURE_WINDOW_MS = 300_000;

/** @typedef {{address: string, is_reachable: boolean, certificate_hashes: string[]}} Relay */

/** Failed handshakes, each of which doubles the delay before the next attempt. */
class Backoff {
  /** @type {number[]} */
  #failureTimes = [];

  recordFailure() {
    const now = performance.now();
    this.#failureTimes = [now, ...this.#failureTimes.filter((time) => now - time < FAILURE_WINDOW_MS)];
  }

  hasElapsed() {
    const delayMs = Math.min(MIN_RETRY_DELAY_MS * 2 ** (this.#failureTimes.length - 1), MAX_RETRY_DELAY_MS);
    return performance.now() >= (this.#failureTimes[0] ?? -Infinity) + delayMs;
  }
}

class Tunnel {
  /** @type {WebTransportHash[]} */
  hashes = [];
  /** When a control node last listed the relay as reachable. */
  confirmedAt = -Infinity;
  backoff = new Backoff();
  isDialling = false;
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

  needsSession() {
    return (
      !this.isDialling && (!this.#session || performance.now() - this.#unansweredSince > SILENCE_TIMEOUT_MS)
    );
  }

  /** The previous session carries datagrams until the new one is open. */
  async openSession() {
    this.isDialling = true;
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
  #handleFragment;
  #requestRelays;

  /**
   * @param {(address: string, fragment: Uint8Array) => void} handleFragment
   * @param {() => void} requestRelays Asks for a call of `updateRelays`.
   */
  constructor(handleFragment, requestRelays) {
    this.#handleFragment = handleFragment;
    this.#requestRelays = requestRelays;
  }

  /** @param {Relay[]} relays Empty if no control node answered. */
  updateRelays(relays) {
    for (const { address } of relays)
      if (!this.#tunnels.has(address)) this.#tunnels.set(address, new Tunnel(address, this.#handleFragment));
    for (const [address, tunnel] of this.#tunnels) {
      const relay = relays.find((candidate) => candidate.address === address);
      if (relay?.is_reachable && tunnel.confirmedAt === -Infinity) tunnel.backoff = new Backoff();
      tunnel.confirmedAt = relay?.is_reachable ? performance.now() : -Infinity;
      if (relay?.certificate_hashes.length)
        tunnel.hashes = relay.certificate_hashes.map((base64) => ({
          algorithm: "sha-256",
          value: Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)),
        }));
    }
  }

  /**
   * @param {string} address
   * @param {Uint8Array} fragment
   */
  sendFragment(address, fragment) {
    const tunnel = this.#tunnels.get(address);
    tunnel?.sendFragment(fragment);
    if (tunnel && !tunnel.needsSession()) return;
    this.#requestRelays();
    if (tunnel?.hashes.length && tunnel.backoff.hasElapsed()) this.#dialRelay(tunnel);
  }

  /** @param {Tunnel} tunnel */
  async #dialRelay(tunnel) {
    const isUnconfirmed = performance.now() - tunnel.confirmedAt > CONFIRMATION_LIFETIME_MS;
    if (isUnconfirmed && (this.#isDiallingUnconfirmed || !this.#backoff.hasElapsed())) return;
    this.#isDiallingUnconfirmed ||= isUnconfirmed;
    await tunnel
      .openSession()
      .catch(() => [tunnel.backoff, this.#backoff].forEach((backoff) => backoff.recordFailure()));
    this.#isDiallingUnconfirmed &&= !isUnconfirmed;
  }
}
