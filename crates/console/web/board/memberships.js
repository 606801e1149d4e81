// Which of the selected memberships a move, join or leave changes, and how its dialog names them.

import { createElement, createField, formatCount } from "../dom.js";
import { createNameList, showDialog } from "../forms.js";
import { store, unassigned } from "../store.js";

/** @typedef {import("../store.js").Channel} Channel */
/** @typedef {{user: import("../store.js").User, channel: Channel, isExplicit?: boolean}} Membership `isExplicit`: its own row was clicked. */

const MAX_SUMMARY_NAME_COUNT = 3;

/** @type {(names: string[], noun: string) => string} */
const describeNames = (names, noun) =>
  names.length <= MAX_SUMMARY_NAME_COUNT ? names.join(", ") : formatCount(names.length, noun);

/** @type {(memberships: Membership[]) => string[]} */
export const listNames = (memberships) => [...new Set(memberships.map(({ user }) => user.name))];

/** @type {(memberships: Membership[]) => Channel[]} */
const listChannels = (memberships) =>
  [...new Map(memberships.map(({ channel }) => [channel.id, channel])).values()].filter(
    (channel) => channel !== unassigned,
  );

/** @type {(memberships: Membership[]) => string} */
export const describeChannels = (memberships) =>
  describeNames(
    listChannels(memberships).map(({ name }) => name),
    "channel",
  ) || "no channel";

/**
 * @param {string} verb
 * @param {Membership[]} memberships
 * @param {string} suffix Follows the users in the summary.
 */
export function describeChange(verb, memberships, suffix = "") {
  const names = listNames(memberships);
  const summary = `${verb} ${describeNames(names, "user")}${suffix}`;
  return { summary, names: names.length > MAX_SUMMARY_NAME_COUNT ? names : undefined };
}

/**
 * Such a membership is not its user's crew, so it ends only by an explicit choice.
 * @type {(membership: Membership) => boolean}
 */
export const isRetainedByDefault = ({ user, channel, isExplicit }) =>
  channel !== unassigned &&
  (channel.evacuation ||
    (!isExplicit && (channel.priority || user.isBrowser || user.listenOnly.includes(channel.id))));

/**
 * Returns the users whom only their channel has selected, and who are not of its crew. A mute would
 * silence them on every channel, and in the answer to an emergency.
 * @param {Membership[]} memberships
 */
export function listNonCrewNames(memberships) {
  const crewNames = new Set(
    listNames(
      memberships.filter(
        (item) => item.isExplicit || (hasSpeakRight(item) && !item.user.isBrowser && !item.user.dispatcher),
      ),
    ),
  );
  if (crewNames.size === 0) return [];
  return listNames(memberships.filter(({ user }) => !user.muted && !crewNames.has(user.name)));
}

/**
 * Names the channels that are left, with a checkbox for each that is retained by default.
 * @param {Membership[]} memberships
 */
export function createSourceFields(memberships) {
  const retained = memberships.filter(isRetainedByDefault);
  const leaving = memberships.filter((membership) => !isRetainedByDefault(membership));
  const checkboxes = listChannels(retained).map(({ id, name }) => {
    const users = describeNames(listNames(retained.filter(({ channel }) => channel.id === id)), "user");
    return createField(`Also take ${users} off ${name}`, "leave", { type: "checkbox", value: String(id) });
  });
  return [createElement("p", {}, `From ${describeChannels(leaving)}.`), ...checkboxes];
}

/**
 * @param {Membership[]} memberships
 * @param {FormData} data Of a form with the fields of `createSourceFields`.
 */
export function selectLeaving(memberships, data) {
  const ids = new Set(data.getAll("leave").map(Number));
  return memberships.filter(
    (membership) => !isRetainedByDefault(membership) || ids.has(membership.channel.id),
  );
}

/**
 * Returns the crew members that `memberships` lacks: a filter hid them, or they have joined since.
 * @param {Membership[]} memberships
 */
export function listUnselectedNames(memberships) {
  const selectedIds = new Set(memberships.map(({ user }) => user.id));
  const crews = listChannels(memberships.filter((item) => !item.isExplicit && !isRetainedByDefault(item)));
  const users = crews.flatMap(({ members }) => [...members]).filter(({ id }) => !selectedIds.has(id));
  return [...new Set(users.map(({ name }) => name))];
}

/**
 * Considers all of the user's channels, selected or not. A priority channel may be a speaker's crew.
 * @type {(user: Membership["user"]) => boolean}
 */
const hasCrew = ({ channels, listenOnly }) =>
  channels.some((id) => !listenOnly.includes(id) || !store.channels.get(id)?.priority);

/** @type {(membership: Membership) => boolean} */
const hasSpeakRight = ({ user, channel }) => !user.listenOnly.includes(channel.id);

/**
 * Returns the memberships whose user has no crew to leave, and so joins in a move.
 * @type {(memberships: Membership[]) => Membership[]}
 */
const selectJoining = (memberships) => memberships.filter(({ user }) => !hasCrew(user) && !user.isBrowser);

/**
 * Returns the memberships of the users whom a move affects.
 * @type {typeof selectLeaving}
 */
export const selectMoving = (memberships, data) => [
  ...selectLeaving(memberships, data),
  ...selectJoining(memberships),
];

/**
 * Each user enters `to` once, from a source with a speak right if there is one, since a move carries it along.
 * @param {Membership[]} memberships
 * @param {Membership[]} leaving Those of `memberships` that end.
 * @param {Channel} to
 */
export function planMove(memberships, leaving, to) {
  const movedIds = new Set();
  const sources = leaving
    .filter(({ channel }) => channel.id !== to.id)
    .toSorted(
      (left, right) =>
        Number(hasSpeakRight(right)) - Number(hasSpeakRight(left)) ||
        Number(isRetainedByDefault(left)) - Number(isRetainedByDefault(right)),
    );
  const joining = selectJoining(memberships);
  return [...sources, ...joining.map(({ user }) => ({ user, channel: unassigned }))].flatMap(
    ({ user, channel }) => {
      const isMoved = movedIds.has(user.id);
      movedIds.add(user.id);
      if (channel === unassigned)
        return isMoved || user.channels.includes(to.id)
          ? []
          : { op: "join", user: user.name, channel: to.name };
      return isMoved
        ? { op: "leave", user: user.name, channel: channel.name }
        : { op: "move", user: user.name, from: channel.name, to: to.name };
    },
  );
}

/**
 * Returns whether a move would change nothing, or would leave a selected speaker outside `to`.
 * @param {Membership[]} memberships
 * @param {Set<string>} changedNames
 * @param {Channel} to
 */
export function needsSource(memberships, changedNames, to) {
  const others = memberships.filter(({ channel }) => channel.id !== to.id);
  if (changedNames.size === 0) return others.length > 0;
  return others
    .filter(hasSpeakRight)
    .some(({ user }) => !user.isBrowser && !user.channels.includes(to.id) && !changedNames.has(user.name));
}

/**
 * Asks first if a join would change the speak right of someone who is in `to` already.
 * @param {Membership[]} memberships
 * @param {Channel} to
 * @param {boolean} isListenOnly
 */
export async function confirmRightChanges(memberships, to, isListenOnly) {
  const names = listNames(
    memberships.filter(
      ({ user }) => user.channels.includes(to.id) && user.listenOnly.includes(to.id) !== isListenOnly,
    ),
  );
  const prefix = `These members of ${to.name} ${isListenOnly ? "lose" : "gain"} the right to speak there: `;
  return (
    names.length === 0 ||
    showDialog("Change speak rights", [createNameList(names, prefix, Infinity)], "Confirm", () => {})
  );
}
