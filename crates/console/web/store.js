// The page's copy of routes and presence, kept current by the board stream.

import { canChangeSite } from "./api.js";

/** Indexed by bits 1 and 2 of a presence row's flags. */
const DEVICE_FAULTS = ["", "microphone lost", "earpiece lost", "microphone and earpiece lost"];
/** Indexed by bits 4 and 5. */
const LOST_LINKS = ["", "first link down", "second link down", "one link down"];

/** @typedef {{id: number, name: string, searchText: string, site: number | null}} Entity */
/** @typedef {{number?: string, device?: string, call_with?: number, line?: "telephone" | "caller" | "radio"}} UserDetails */
/** @typedef {Entity & {muted: boolean, dispatcher: boolean, isBrowser: boolean, hasPage: boolean, details: UserDetails, channels: number[], listenOnly: number[]}} User */
/** @typedef {Entity & {priority: boolean, safetyCritical: boolean, recorded: boolean, evacuation: boolean, allowsPages: boolean, patches: number[], members: Set<User>}} Channel */
/** @typedef {{site: number, poorLink: boolean, lostLink: string, powerSave: boolean, deviceFault: string, talkChannel: number | null}} Presence */

export const store = {
  isLive: false,
  version: 0,
  /** The highest version of the current lineage that any node has reported to this page. */
  newestVersion: 0,
  sites: /** @type {Record<number, string>} */ ({}),
  users: /** @type {Map<number, User>} */ (new Map()),
  channels: /** @type {Map<number, Channel>} */ (new Map()),
  sortedChannels: /** @type {Channel[]} */ ([]),
  presence: /** @type {Map<number, Presence>} */ (new Map()),
  /** By user: when they went offline, or this page saw them lose a device or get a poor link. */
  faultTimes: /** @type {Map<number, number>} */ (new Map()),
  /** Offline members of safety-critical channels whose headset did not power off in order. */
  lostUsers: /** @type {Set<number>} */ (new Set()),
  /** By browser user: the last known talk channel. */
  browserChannels: /** @type {Map<number, number>} */ (new Map()),
  alerts: /** @type {import("./alerts.js").Alert[]} */ ([]),
  /** The active ones. */
  evacuations: /** @type {import("./evacuation/roll_call_stream.js").Evacuation[]} */ ([]),
  schedules: /** @type {import("./schedules.js").Schedule[]} */ ([]),
  status: /** @type {import("./pages/cluster.js").ClusterStatus | null} */ (null),
};

/** Holds the users who are in no channel. */
export const unassigned = /** @type {Channel} */ ({
  id: 0,
  name: "In no channel",
  searchText: "",
  site: null,
  priority: false,
  safetyCritical: false,
  recorded: false,
  evacuation: false,
  allowsPages: false,
  patches: [],
  members: new Set(),
});

const updates = new EventTarget();

/** @typedef {"routes" | "presence" | "alerts" | "evacuations" | "status" | "schedules" | "lineage"} Topic */

/** @type {(topic: Topic, listener: () => void, signal?: AbortSignal) => void} */
export const subscribeTo = (topic, listener, signal) => updates.addEventListener(topic, listener, { signal });

/** @type {(topic: Topic) => void} */
export const publishUpdate = (topic) => updates.dispatchEvent(new Event(topic));

/** @type {Record<string, string>} */
const DANISH_SPELLINGS = { æ: "ae", ø: "oe", å: "aa" };

/** @type {(text: string) => string} */
export const foldCase = (text) => text.trim().normalize().toLowerCase();

/**
 * Returns the spellings that find `name`, one per line: søren, soeren and soren.
 * @param {string} name
 */
export function toSearchText(name) {
  if (/^[\n -~]*$/.test(name)) return name.toLowerCase();
  const text = foldCase(name);
  const unaccented = text.normalize("NFD").replace(/\p{M}/gu, "").replaceAll("ø", "o").replaceAll("æ", "ae");
  return [text, text.replace(/[æøå]/g, (letter) => DANISH_SPELLINGS[letter]), unaccented].join("\n");
}

/** @type {(entity: Entity, foldedText: string) => boolean} */
export const hasExactName = ({ searchText }, foldedText) => searchText.split("\n").includes(foldedText);

/** @type {(number: string) => string} */
const foldNumber = (number) => foldCase(number).replace(/^0+/, "");

/** @type {(user: User, text: string) => boolean} */
export const hasNumber = ({ details: { number } }, text) =>
  !!number && foldNumber(number) === foldNumber(text);

const collator = new Intl.Collator(undefined, { numeric: true });

/** @type {(left: Entity, right: Entity) => number} */
export const compareNames = (left, right) => collator.compare(left.name, right.name);

/** @type {(channel: Channel) => number} */
export const countOnlineMembers = ({ members }) => {
  let count = 0;
  for (const { id } of members) count += Number(store.presence.has(id));
  return count;
};

/** @type {(entity: Entity) => string} */
export const getSiteName = ({ site }) => (site === null ? "" : store.sites[site]);

/** @type {(entity: Entity) => boolean} */
export const canChangeEntity = (entity) => canChangeSite(getSiteName(entity));

/**
 * A dispatcher who is limited to sites may move their people into and out of a channel that has no site.
 * @type {(channel: Channel) => boolean}
 */
export const canChangeMembers = (channel) => channel.site === null || canChangeEntity(channel);

/** @type {(node: import("./pages/cluster.js").NodeStatus) => boolean} */
const hasOtherLineage = (node) => node.applied_version !== null && node.version_lag === null;

/** A control node with a majority trails a relay only for a moment. */
export const hasOutdatedRoutes = () =>
  store.status?.has_majority === false &&
  (store.newestVersion > store.version || store.status.nodes.some(hasOtherLineage));

export const listOpenAlerts = () => store.alerts.filter((alert) => alert.acknowledged_by === null);

/** @type {(user: User) => Channel[]} */
const listChannels = (user) =>
  user.channels.length ? user.channels.flatMap((id) => store.channels.get(id) ?? []) : [unassigned];

/** @param {number} id */
function removeUser(id) {
  const user = store.users.get(id);
  if (user) listChannels(user).forEach((channel) => channel.members.delete(user));
  store.users.delete(id);
}

/**
 * Returns `store.alerts` with the changes of a message, oldest first.
 * @param {{changed_alerts?: typeof store.alerts, removed_alerts?: string[]}} message
 */
function mergeAlerts({ changed_alerts = [], removed_alerts = [] }) {
  if (changed_alerts.length + removed_alerts.length === 0) return store.alerts;
  const alerts = new Map([...store.alerts, ...changed_alerts].map((alert) => [alert.id, alert]));
  removed_alerts.forEach((id) => alerts.delete(id));
  return [...alerts.values()].sort((left, right) => Date.parse(left.raised_at) - Date.parse(right.raised_at));
}

/** @param {any} message A `BoardMessage` of the OpenAPI document. */
export function applyMessage(message) {
  const isFirst = !store.isLive;
  // An id keeps its object, also across a reconnection, so a selection or a dialog follows a rename.
  const { users: knownUsers, channels: knownChannels } = store;
  if (isFirst) {
    [store.presence, store.faultTimes, unassigned.members].forEach((table) => table.clear());
    Object.assign(store, { users: new Map(), channels: new Map(), alerts: [] });
  }
  const { version, sites = store.sites, alerts = mergeAlerts(message), status = store.status } = message;
  const hasRouteChange = isFirst || version !== store.version || message.users;
  const isNewLineage = store.status && store.status.lineage !== status.lineage;
  Object.assign(store, { isLive: true, version, sites, alerts, status });
  const versions = (store.status?.nodes ?? []).map((node) =>
    hasOtherLineage(node) ? 0 : (node.applied_version ?? 0),
  );
  store.newestVersion = Math.max(isNewLineage ? 0 : store.newestVersion, version, ...versions);
  for (const [id, name, site, flags, patches] of message.channels ?? []) {
    const members = store.channels.get(id)?.members ?? new Set();
    const channel = Object.assign(knownChannels.get(id) ?? {}, {
      id,
      name,
      searchText: toSearchText(name),
      site,
      priority: !!(flags & 1),
      safetyCritical: !!(flags & 2),
      recorded: !!(flags & 4),
      evacuation: !!(flags & 8),
      allowsPages: !!(flags & 16),
      patches: patches ?? [],
      members,
    });
    store.channels.set(id, channel);
  }
  for (const [id, name, site, flags, channels, listenOnly, details] of message.users ?? []) {
    const previous = knownUsers.get(id) ?? {};
    removeUser(id);
    const user = Object.assign(previous, {
      id,
      name,
      searchText: toSearchText(details?.number ? `${name}\n${details.number}` : name),
      site,
      muted: !!(flags & 1),
      dispatcher: !!(flags & 2),
      isBrowser: !!(flags & 8),
      hasPage: !!(flags & 16),
      details: details ?? {},
      channels,
      listenOnly,
    });
    store.users.set(id, user);
    listChannels(user).forEach((channel) => channel.members.add(user));
  }
  if (isFirst || message.browser_channels) store.browserChannels = new Map(message.browser_channels);
  if (isFirst || message.evacuations) store.evacuations = message.evacuations ?? [];
  if (message.lost_users) store.lostUsers = new Set(message.lost_users);
  for (const id of message.removed_users ?? []) removeUser(id);
  for (const id of message.removed_channels ?? []) store.channels.delete(id);
  for (const id of message.offline_users ?? []) {
    store.presence.delete(id);
    store.faultTimes.set(id, Date.now());
  }
  for (const [id, durationMs] of message.offline_durations ?? [])
    store.faultTimes.set(id, Date.now() - durationMs);
  for (const [id, site, flags, talkChannel] of message.presence ?? []) {
    const [poorLink, deviceFault] = [!!(flags & 1), DEVICE_FAULTS[(flags >> 1) & 3]];
    const old = store.presence.get(id);
    if (!isFirst && (old?.poorLink !== poorLink || old.deviceFault !== deviceFault))
      store.faultTimes.set(id, Date.now());
    const [lostLink, powerSave] = [LOST_LINKS[(flags >> 4) & 3], !!(flags & 64)];
    store.presence.set(id, { site, poorLink, lostLink, powerSave, deviceFault, talkChannel });
  }
  if (isFirst || message.channels || message.removed_channels)
    store.sortedChannels = [...store.channels.values()].sort(compareNames);
  if (isNewLineage) publishUpdate("lineage");
  if (hasRouteChange) publishUpdate("routes");
  if (message.presence || message.offline_users || message.browser_channels) publishUpdate("presence");
  if (isFirst || message.alerts || message.changed_alerts || message.removed_alerts) publishUpdate("alerts");
  if (isFirst || message.evacuations) publishUpdate("evacuations");
  if (isFirst || message.status) publishUpdate("status");
}
