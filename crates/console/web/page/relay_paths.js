// In the Worker: the path to each relay. It is a WebTransport session while that works, and otherwise a
// WebSocket. Each relay tells its own certificate hashes, so no control node is involved.

import { MAX_QUEUED_FRAGMENT_COUNT, SILENCE_TIMEOUT_MS, TUNNEL_PATH, Tunnels } from "../voice/tunnels.js";

const PROBE_INTERVAL_MS = 1000;
/** While a WebSocket carries the relay's datagrams. */
const SLOW_PROBE_INTERVAL_MS = 30_000;
const PROBE_TIMEOUT_MS = 4000;
/** WebTransport has this long to open before a WebSocket is tried. */
const FALLBACK_DELAY_MS = 700;
const MIN_DIAL_INTERVAL_MS = 1000;
const DIAL_TIMEOUT_MS = 5000;
/** About 200 ms of speech. Anything that waits behind more is too late. */
const MAX_BUFFERED_SIZE = 4096;
const HAS_WEB_TRANSPORT = "WebTransport" in globalThis;

/** @typedef {{name: string, role: string, address: string, host: string | null}} Node */

class Relay {
  name = "";
  origin = "";
  probedAt = -Infinity;
  isProbing = false;
  /** When the relay last answered a probe, unless it has failed one since. */
  confirmedAt = -Infinity;
  /** Since when the engine has been sending with no working WebTransport session. */
  blockedSince = Infinity;
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {Uint8Array<ArrayBuffer>[]} */
  #queuedFragments = [];
  #dialledAt = -Infinity;
  #unansweredSince = Infinity;

  /** @param {string} address */
  constructor(address) {
    this.address = address;
  }

  isOnTcp() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  /** @param {Uint8Array} fragment */
  sendOverTcp(fragment) {
    const [now, bytes] = [performance.now(), /** @type {Uint8Array<ArrayBuffer>} */ (fragment)];
    // TCP would retransmit into a dead path for minutes. A lone acknowledgement also gets no answer, so
    // only a further send shows the silence.
    const isSilent = this.isOnTcp()
      ? now - this.#unansweredSince > 2 * SILENCE_TIMEOUT_MS
      : now - this.#dialledAt > DIAL_TIMEOUT_MS;
    if (isSilent) this.closeSocket();
    if (!this.isOnTcp()) {
      this.#queuedFragments = [...this.#queuedFragments, bytes].slice(-MAX_QUEUED_FRAGMENT_COUNT);
    } else if ((this.#socket?.bufferedAmount ?? 0) <= MAX_BUFFERED_SIZE) {
      this.#unansweredSince = Math.min(this.#unansweredSince, now);
      this.#socket?.send(bytes);
    }
  }

  /**
   * @param {(address: string, fragment: Uint8Array) => void} handleFragment
   * @param {() => void} handleOpening
   */
  openSocket(handleFragment, handleOpening) {
    if (this.#socket || performance.now() - this.#dialledAt < MIN_DIAL_INTERVAL_MS) return;
    const socket = new WebSocket(this.origin.replace("https", "wss") + TUNNEL_PATH);
    [this.#socket, this.#dialledAt, this.#unansweredSince] = [socket, performance.now(), Infinity];
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      handleOpening();
      this.#queuedFragments.splice(0).forEach((fragment) => this.sendOverTcp(fragment));
    };
    socket.onmessage = ({ data }) => {
      this.#unansweredSince = Infinity;
      handleFragment(this.address, new Uint8Array(data));
    };
    socket.onclose = () => this.#socket === socket && this.closeSocket();
  }

  closeSocket() {
    if (!this.#socket) return;
    this.#socket.close();
    [this.#socket, this.probedAt, this.confirmedAt] = [undefined, -Infinity, -Infinity];
  }
}

export class RelayPaths {
  /** @type {Map<string, Relay>} By address. */
  relays = new Map();
  /** @type {Record<string, string[]>} By address. They last for days, and so outlive a failure of HTTPS. */
  #hashes = {};
  #tunnels;
  #handleFragment;
  #storeHashes;

  /**
   * @param {(address: string, fragment: Uint8Array) => void} handleFragment
   * @param {(hashes: Record<string, string[]>) => void} storeHashes
   */
  constructor(handleFragment, storeHashes) {
    this.#handleFragment = handleFragment;
    this.#storeHashes = storeHashes;
    this.#tunnels = new Tunnels(handleFragment, (address) => this.#probeRelay(address));
  }

  /** @param {Node[]} nodes A relay that is no longer listed keeps its path, which the engine may still use. */
  updateNodes(nodes) {
    for (const { name, address, host } of nodes.filter(({ role }) => role === "relay")) {
      const origin = `https://${host ? host + address.slice(address.lastIndexOf(":")) : address}`;
      this.relays.set(
        address,
        Object.assign(this.relays.get(address) ?? new Relay(address), { name, origin }),
      );
    }
  }

  /** @param {Record<string, string[]>} hashes The last argument of `storeHashes`. */
  restoreHashes(hashes) {
    this.#hashes = Object.fromEntries(Object.entries(hashes).filter(([address]) => this.relays.has(address)));
  }

  listRelaysOnTcp() {
    return [...this.relays.values()].filter((relay) => relay.isOnTcp()).map(({ name }) => name);
  }

  /**
   * @param {string} address
   * @param {Uint8Array} fragment
   */
  sendFragment(address, fragment) {
    const relay = this.relays.get(address);
    if (!relay) return;
    if (!this.#tunnels.findTunnel(address))
      this.#tunnels.updateRelay({
        address,
        is_reachable: false,
        certificate_hashes: this.#hashes[address] ?? [],
      });
    this.#tunnels.sendFragment(address, fragment);
    if (this.#tunnels.findTunnel(address)?.isWorking()) {
      relay.blockedSince = Infinity;
      return relay.closeSocket();
    }
    relay.blockedSince = Math.min(relay.blockedSince, performance.now());
    relay.sendOverTcp(fragment);
    this.#probeRelay(address);
    this.#fallBackIfDue(relay);
  }

  /** @param {Relay} relay */
  #fallBackIfDue(relay) {
    const tunnel = this.#tunnels.findTunnel(relay.address);
    if (relay.confirmedAt === -Infinity || tunnel?.isWorking()) return;
    const isUdpBlocked = !HAS_WEB_TRANSPORT || performance.now() - relay.blockedSince >= FALLBACK_DELAY_MS;
    // The relay answers on the path of the newest datagram, so only one path may carry them.
    if (isUdpBlocked || this.listRelaysOnTcp().length)
      relay.openSocket(this.#handleFragment, () => tunnel?.isWorking() || tunnel?.closeSession());
  }

  /** @param {string} address */
  async #probeRelay(address) {
    const relay = this.relays.get(address);
    const intervalMs = relay?.isOnTcp() ? SLOW_PROBE_INTERVAL_MS : PROBE_INTERVAL_MS;
    if (!relay || relay.isProbing || performance.now() - relay.probedAt < intervalMs) return;
    [relay.isProbing, relay.probedAt] = [true, performance.now()];
    const answer = await fetch(`${relay.origin}/gateway`, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) })
      .then((response) => response.json())
      .catch(() => undefined);
    const isFirstAnswer = answer && relay.confirmedAt === -Infinity;
    [relay.isProbing, relay.confirmedAt] = [false, answer ? performance.now() : -Infinity];
    if (isFirstAnswer) relay.blockedSince = performance.now();
    const hashes = (HAS_WEB_TRANSPORT && answer?.certificate_hashes) || [];
    this.#tunnels.updateRelay({ address, is_reachable: !!answer, certificate_hashes: hashes });
    if (hashes.length && String(hashes) !== String(this.#hashes[address]))
      this.#storeHashes(Object.assign(this.#hashes, { [address]: hashes }));
    this.#tunnels.dialIfDue(address);
    this.#fallBackIfDue(relay);
    // The engine may send nothing more until its handshake times out.
    setTimeout(() => this.#fallBackIfDue(relay), FALLBACK_DELAY_MS);
  }
}
