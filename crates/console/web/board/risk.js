// Which members of a safety-critical channel cannot speak or hear.

import { store } from "../store.js";

/** After its last member goes offline, so that the loss of a whole crew is shown too. */
const IN_USE_DURATION_MS = 60_000;

/**
 * Returns an empty string for a user whose headset works.
 * @type {(user: import("../store.js").User) => string}
 */
export const describeRisk = ({ id }) => {
  const presence = store.presence.get(id);
  return presence ? presence.deviceFault || (presence.poorLink ? "poor link" : "") : "offline";
};

/**
 * A channel that is not in use is not at risk.
 * @param {import("../store.js").Channel} channel
 */
export function listMembersAtRisk({ id: channelId, safetyCritical, members }) {
  // A browser that only listens is not part of the crew.
  const users = (safetyCritical ? [...members] : []).filter(({ id, isBrowser, muted, listenOnly }) => {
    const talksElsewhere = (store.browserChannels.get(id) ?? channelId) !== channelId;
    return !(isBrowser && (muted || talksElsewhere || listenOnly.includes(channelId)));
  });
  const isInUse = users.some(
    ({ id }) => store.presence.has(id) || Date.now() - (store.faultTimes.get(id) ?? 0) < IN_USE_DURATION_MS,
  );
  return isInUse ? users.filter(describeRisk) : [];
}
