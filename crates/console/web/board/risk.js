// Which members of a safety-critical channel cannot speak or hear.

import { store } from "../store.js";

/**
 * Returns an empty string for a user whose headset works.
 * @type {(user: import("../store.js").User) => string}
 */
export const describeRisk = ({ id }) => {
  const presence = store.presence.get(id);
  return presence ? presence.deviceFault || (presence.poorLink ? "poor link" : "") : "offline";
};

/**
 * A channel with nobody online is not in use, and so not at risk.
 * @param {import("../store.js").Channel} channel
 */
export function listMembersAtRisk({ safetyCritical, members }) {
  const users = safetyCritical ? [...members] : [];
  return users.some(({ id }) => store.presence.has(id)) ? users.filter(describeRisk) : [];
}
