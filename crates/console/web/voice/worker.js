// The console's Worker. Its key ends with it, and a control node lists the relays.

import initializeModule, { DeviceKey } from "./engine.js";
import { announceKey, handleFragment, headset, listenForMessages, startHeadset } from "./runner.js";
import { Tunnels } from "./tunnels.js";

const RELAY_REQUEST_INTERVAL_MS = 1000;

/** @type {DeviceKey} */
let key;
let relaysRequestedAt = -Infinity;

const tunnels = new Tunnels(handleFragment, () => {
  if (performance.now() - relaysRequestedAt < RELAY_REQUEST_INTERVAL_MS) return;
  relaysRequestedAt = performance.now();
  postMessage({ event: "relays_needed" });
});

listenForMessages({
  grant({ grant, state }) {
    tunnels.updateRelays(grant.relays);
    if (headset) return headset.updateGrant(performance.now(), key, JSON.stringify(grant));
    // Each start has a new grant, so none is stored.
    const outputs = { sendFragment: tunnels.sendFragment.bind(tunnels), writeGrant() {} };
    startHeadset(key, JSON.stringify(grant), state, outputs);
  },
  relays: ({ relays }) => tunnels.updateRelays(relays),
});

initializeModule().then(() => announceKey((key = new DeviceKey())));
