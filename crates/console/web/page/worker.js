// The page's Worker. Its key is stored and cannot be read, and it talks only to relays.

import initializeModule, { DeviceKey } from "../voice/engine.js";
import { announceKey, handleFragment, headset, listenForMessages, startHeadset } from "../voice/runner.js";
import { RelayPaths } from "./relay_paths.js";
import { startSigner } from "./signer.js";

const PATH_REPORT_INTERVAL_MS = 250;
const CHECK_TIMEOUT_MS = 8000;
const HTTP_FORBIDDEN = 403;

const paths = new RelayPaths(handleFragment, (hashes) => postMessage({ event: "hashes_changed", hashes }));
const moduleLoad = initializeModule();
/** @type {DeviceKey} */
let key;
let failedCheckCount = 0;

/** @type {(grant: string) => void} */
const updatePaths = (grant) => paths.updateNodes(Object.values(JSON.parse(grant).topology.nodes));

/**
 * Asks the control nodes, through a relay, whether the certificates need renewal.
 * @param {string | null} primary The name of the relay in use.
 * @returns {Promise<import("./client.js").CheckOutcome>}
 */
async function checkCredentials(primary) {
  const relays = [...paths.relays.values()];
  const preferred = relays.filter(({ name }) => name === primary).map(({ origin }) => origin);
  const origins = [...new Set([...preferred, location.origin, ...relays.map(({ origin }) => origin)])];
  try {
    const response = await fetch(`${origins[failedCheckCount++ % origins.length]}/check`, {
      method: "POST",
      body: headset?.startCheck(key),
      signal: AbortSignal.timeout(CHECK_TIMEOUT_MS),
    });
    if (!response.ok) return response.status === HTTP_FORBIDDEN ? "refused" : "failed";
    const answer = await response.text();
    const isRenewed = headset?.finishCheck(performance.now(), key, answer);
    failedCheckCount = 0;
    return isRenewed ? "renewed" : "current";
  } catch (error) {
    if (error instanceof WebAssembly.RuntimeError) throw error;
    return "failed";
  }
}

listenForMessages({
  /** @param {{keys: CryptoKeyPair}} message */
  async keys({ keys }) {
    const [publicKey, signer] = await Promise.all([
      crypto.subtle.exportKey("raw", keys.publicKey),
      startSigner(keys.privateKey),
      moduleLoad,
    ]);
    announceKey((key = DeviceKey.fromSigner(new Uint8Array(publicKey), signer)));
  },
  grant({ grant, state, evacuationMessage, hashes }) {
    updatePaths(grant);
    paths.restoreHashes(hashes ?? {});
    startHeadset(key, grant, state, {
      sendFragment: (relay, fragment) => paths.sendFragment(relay, fragment),
      writeGrant(newGrant) {
        updatePaths(newGrant);
        postMessage({ event: "grant_changed", grant: newGrant });
      },
    });
    if (evacuationMessage) headset?.restoreEvacuationMessage(evacuationMessage);
    setInterval(
      () => postMessage({ event: "paths", relaysOnTcp: paths.listRelaysOnTcp() }),
      PATH_REPORT_INTERVAL_MS,
    );
  },
  check: async ({ primary }) =>
    postMessage({ event: "check_finished", outcome: await checkCredentials(primary) }),
});
