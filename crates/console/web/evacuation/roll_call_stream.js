// Follows one roll call on a control node that hears its site.

import { appendQuery, postJson, sendRequest } from "../api.js";
import { findSiteOrigin, readLines } from "../stream.js";
import { startTimeout } from "../timers.js";

/**
 * @typedef {object} Evacuation
 * @property {string} id
 * @property {string} site
 * @property {boolean} drill
 * @property {string} started_by
 * @property {string} started_at
 * @property {string | null} ended_by
 * @property {string | null} ended_at
 */
/**
 * @typedef {object} Entry A person, or a vacant device.
 * @property {number} user
 * @property {string} name
 * @property {string | null} number
 * @property {boolean} vacant
 * @property {boolean} guest
 * @property {string | null} device
 * @property {"not_reached" | "reached" | "played" | "confirmed" | "marked_safe"} state
 * @property {string | null} state_at
 * @property {string | null} marked_by
 * @property {boolean} online
 * @property {string | null} last_seen
 * @property {string | null} place
 * @property {{latitude: number, longitude: number} | null} position
 * @property {string | null} position_at
 */
/**
 * @typedef {object} RollCall
 * @property {boolean} isLoaded
 * @property {boolean} isLive
 * @property {boolean} isSiteReachable
 * @property {Evacuation | null} evacuation
 * @property {Entry[]} entries Sorted by name.
 */

/** The stream has two lines a second. */
const STREAM_TIMEOUT_MS = 4000;
const RECONNECT_DELAY_MS = 500;
const SITE_SEARCH_INTERVAL_MS = 2000;

const collator = new Intl.Collator(undefined, { numeric: true });

/** @type {(entry: Entry) => boolean} */
export const isSafe = ({ state }) => state === "confirmed" || state === "marked_safe";

/** @type {(evacuation: Evacuation) => string} */
export const getEvacuationTitle = ({ drill, site }) =>
  `${drill ? "Evacuation drill" : "EVACUATION"}: ${site}`;

/** @type {(action: "start" | "end" | "mark-safe", body: {site: string} & Record<string, unknown>) => Promise<unknown>} */
export const sendOrder = async (action, body) =>
  postJson(`${await findSiteOrigin(body.site)}/v1/evacuations/${action}`, body);

/**
 * Calls `handleChange` whenever the roll call changes, until `signal` aborts.
 * @param {{site: string, id?: string}} query
 * @param {(rollCall: RollCall) => void} handleChange
 * @param {AbortSignal} signal
 */
export async function followRollCall(query, handleChange, signal) {
  /** @type {RollCall} */
  let rollCall = { isLoaded: false, isLive: false, isSiteReachable: true, evacuation: null, entries: [] };
  handleChange(rollCall);
  while (!signal.aborted) {
    const [origin, controller] = [await findSiteOrigin(query.site), new AbortController()];
    let searchAt = performance.now() + SITE_SEARCH_INTERVAL_MS;
    const startWatchdog = () => startTimeout(() => controller.abort(), STREAM_TIMEOUT_MS);
    let cancelWatchdog = startWatchdog();
    /** @type {Map<number, Entry>} In the order of the names. */
    let entries = new Map();
    /** @param {{evacuation: Evacuation | null, site_reachable: boolean, entries: Entry[], removed_users: number[]}} message */
    function applyMessage({ evacuation, site_reachable, entries: changed, removed_users }) {
      const hasNewName = changed.some(({ user, name }) => entries.get(user)?.name !== name);
      changed.forEach((entry) => entries.set(entry.user, entry));
      removed_users.forEach((user) => entries.delete(user));
      if (hasNewName)
        entries = new Map(
          [...entries].sort(([, left], [, right]) => collator.compare(left.name, right.name)),
        );
      const isUnchanged =
        rollCall.isLive &&
        changed.length + removed_users.length === 0 &&
        JSON.stringify([evacuation, site_reachable]) ===
          JSON.stringify([rollCall.evacuation, rollCall.isSiteReachable]);
      if (isUnchanged) return;
      const state = { isLoaded: true, isLive: true, isSiteReachable: site_reachable };
      rollCall = { ...state, evacuation, entries: [...entries.values()] };
      handleChange(rollCall);
    }
    try {
      const options = { signal: AbortSignal.any([signal, controller.signal]) };
      const response = await sendRequest(appendQuery(`${origin}/v1/evacuations/stream`, query), options);
      for await (const lines of readLines(response)) {
        cancelWatchdog();
        if (signal.aborted) break;
        lines.forEach((line) => applyMessage(JSON.parse(line)));
        if (!rollCall.isSiteReachable && performance.now() > searchAt) {
          searchAt = performance.now() + SITE_SEARCH_INTERVAL_MS;
          findSiteOrigin(query.site).then((found) => found === origin || controller.abort());
        }
        cancelWatchdog = startWatchdog();
      }
    } catch (error) {
      if (!signal.aborted) console.warn(`roll call from ${origin} ended:`, error);
    }
    controller.abort();
    if (signal.aborted) return;
    rollCall = { ...rollCall, isLive: false };
    handleChange(rollCall);
    await new Promise((resolve) => startTimeout(() => resolve(null), RECONNECT_DELAY_MS));
  }
}
