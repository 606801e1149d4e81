// Which members of a safety-critical channel cannot speak or hear.

import { publishUpdate, store, subscribeTo } from "../store.js";

/** After its last member has powered off or signed out. */
const IN_USE_DURATION_MS = 60_000;

/** The lost users whose crew a dispatcher has dismissed. A user leaves it on returning. */
const dismissedIds = new Set();
subscribeTo("status", () => dismissedIds.forEach((id) => store.presence.has(id) && dismissedIds.delete(id)));

/** @param {import("../store.js").User[]} users All offline. */
export function dismissCrew(users) {
  users.forEach(({ id }) => dismissedIds.add(id));
  publishUpdate("status");
}

/**
 * Returns an empty string for a user whose headset works.
 * @type {(user: import("../store.js").User) => string}
 */
export const describeRisk = ({ id }) => {
  const presence = store.presence.get(id);
  return presence ? presence.deviceFault || (presence.poorLink ? "poor link" : "") : "offline";
};

/**
 * A channel is at risk only while it is in use, which it stays if its last members are lost.
 * @param {import("../store.js").Channel} channel
 */
export function listMembersAtRisk({ id: channelId, safetyCritical, members }) {
  // A browser that only listens is not part of the crew.
  const users = (safetyCritical ? [...members] : []).filter(({ id, isBrowser, muted, listenOnly }) => {
    const talksElsewhere = (store.browserChannels.get(id) ?? channelId) !== channelId;
    return !(isBrowser && (muted || talksElsewhere || listenOnly.includes(channelId)));
  });
  /** @type {(id: number) => boolean} */
  const mayBeWorking = (id) =>
    store.lostUsers.has(id) || Date.now() - (store.faultTimes.get(id) ?? 0) < IN_USE_DURATION_MS;
  const isInUse = users.some(
    ({ id }) => store.presence.has(id) || (mayBeWorking(id) && !dismissedIds.has(id)),
  );
  return isInUse ? users.filter(describeRisk) : [];
}
