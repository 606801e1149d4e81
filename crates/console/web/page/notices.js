// What the worker must know or decide, the most urgent first.

import { isSharingPosition, needsPositionPermission, requestPositionPermission } from "./sensors.js";
import { getStatus, isStarting, sendCommand, session, talkControls } from "./session.js";
import { getText } from "./texts.js";

/** @typedef {import("../voice/headset.js").HeadsetStatus} Status */
/** @typedef {Partial<Record<import("./texts.js").TextKey, string | (() => unknown)>>} Actions Each is a command or a function. */
/** @typedef {{kind: "danger" | "warning" | "call" | "success" | "info", title: string, detail?: string, actions?: Actions}} Notice */

const POSITION_ANSWER_KEY = "quayvox-page-position-declined";
const SILENCE = { silence: "acknowledge" };

/** @type {(detail: string) => string} */
const addPositionText = (detail) =>
  isSharingPosition() ? `${detail} ${getText("position_shared")}` : detail;

/** @type {(status: Status) => import("../voice/headset.js").ChannelStatus[]} */
export const listChannels = ({ channels }) =>
  channels.filter(({ emergency_of, name }) => !emergency_of && name);

export const isOnTcp = () => !!session.client?.relaysOnTcp.includes(getStatus()?.primary ?? "");

/**
 * @param {Status} status
 * @returns {Generator<Notice>}
 */
function* iterateEvacuation({ evacuation, is_link_up }) {
  if (!evacuation) return;
  const title = getText(evacuation.is_drill ? "drill" : "evacuate", evacuation.site);
  const confirmation = is_link_up ? "evacuation_confirmed" : "evacuation_confirmed_offline";
  const detail = addPositionText(getText(evacuation.is_confirmed ? confirmation : "evacuate_detail"));
  if (evacuation.is_confirmed) yield { kind: "warning", title, detail };
  else yield { kind: "danger", title, detail, actions: { confirm_evacuation: "confirm-evacuation" } };
}

/**
 * @param {Status} status
 * @returns {Generator<Notice>}
 */
function* iterateEmergencies({ emergencies, channels, own_emergency, is_link_up, is_talking }) {
  const user = session.emergencySender;
  const answered = channels.find(
    ({ emergency_of, is_selected }) => emergency_of && is_selected,
  )?.emergency_of;
  /** @type {(name: string) => Actions} */
  const listActions = (name) => {
    // The open microphone of one's own emergency needs no answer, and ends by itself.
    if (is_talking && !talkControls.controls.size) return {};
    if (name === answered) return { hang_up: "hang-up emergency" };
    const canAnswer = channels.some(({ emergency_of, can_speak }) => emergency_of === name && can_speak);
    return canAnswer ? { answer: `answer-emergency ${name}` } : {};
  };
  if (own_emergency) {
    const key = is_link_up && own_emergency.is_delivered ? "own_emergency" : "own_emergency_offline";
    yield {
      kind: "danger",
      title: getText(key),
      detail: addPositionText(getText(`${key}_detail`)),
      actions: listActions(user),
    };
  } else if (session.acknowledgedBy) {
    const actions = { ...listActions(user), ok: () => (session.acknowledgedBy = "") };
    yield { kind: "success", title: getText("emergency_acknowledged", session.acknowledgedBy), actions };
  }
  const others = emergencies.filter((name) => name !== own_emergency?.user);
  for (const name of others)
    yield { kind: "danger", title: getText("emergency_of", name), actions: listActions(name) };
  if (answered && !emergencies.includes(answered) && !(answered === user && session.acknowledgedBy))
    yield { kind: "call", title: getText("emergency_of", answered), actions: listActions(answered) };
}

/**
 * @param {Status} status
 * @param {import("./client.js").PageClient} client
 * @returns {Generator<Notice>}
 */
function* iterateFaults(status, client) {
  const { devices, suspensionMs } = client;
  if (!status.is_link_up && !isStarting())
    yield {
      kind: "danger",
      title: getText("link_lost"),
      detail: getText("link_lost_detail"),
      actions: SILENCE,
    };
  if (status.lost_members.length) {
    const title = getText("contact_lost", status.lost_members.join(", "));
    yield { kind: "danger", title, detail: getText("contact_lost_detail"), actions: SILENCE };
  }
  // Any tap lets `repairDevices` resume the output.
  if (devices.isOutputBlocked() && !isStarting())
    yield {
      kind: "danger",
      title: getText("sound_blocked"),
      actions: { turn_on: () => devices.repairDevices() },
    };
  else if (status.is_earpiece_lost && !isStarting())
    yield { kind: "danger", title: getText("earpiece_lost") };
  if (
    devices.isPermissionDenied ||
    ((devices.microphoneProblem || status.is_microphone_lost) && !isStarting())
  ) {
    const detail = getText(devices.isPermissionDenied ? "microphone_blocked" : "microphone_lost");
    yield { kind: "warning", title: getText("no_microphone"), detail, actions: SILENCE };
  }
  if (suspensionMs) {
    const title = getText("suspended", Math.round(suspensionMs / 1000));
    yield {
      kind: "warning",
      title,
      detail: getText("suspended_detail"),
      actions: { ok: () => (client.suspensionMs = 0) },
    };
  }
  if (status.alarms.includes("members_unreachable"))
    yield { kind: "warning", title: getText("members_unreachable"), actions: SILENCE };
}

/**
 * @param {Status} status
 * @returns {Generator<Notice>}
 */
function* iterateCall({ call }) {
  if (!call) return;
  /** @type {Actions} */
  const actions = call.has_talk_button || call.state === "calling" ? {} : { answer: "answer" };
  actions[call.state === "ringing" ? "decline" : "hang_up"] = "hang-up";
  yield { kind: "call", title: getText(`call_${call.state}`, call.user), actions };
}

/**
 * @param {Status} status
 * @returns {Generator<Notice>}
 */
function* iterateLimits(status) {
  const restricted = listChannels(status).filter((channel) => channel.is_speech_restricted);
  if (restricted.length) {
    const title = getText("speech_restricted", restricted.map(({ name }) => name).join(", "));
    yield { kind: "info", title, detail: getText("speech_restricted_detail") };
  }
  if (status.is_link_up && isOnTcp())
    yield { kind: "info", title: getText("on_tcp"), detail: getText("on_tcp_detail") };
  if (status.is_link_up && status.is_fallback) yield { kind: "info", title: getText("on_fallback") };
  if (session.client?.hasStorageFailed) yield { kind: "info", title: getText("storage_failed") };
  if (needsPositionPermission() && !localStorage.getItem(POSITION_ANSWER_KEY)) {
    const actions = {
      allow: requestPositionPermission,
      not_now: () => localStorage.setItem(POSITION_ANSWER_KEY, "true"),
    };
    yield {
      kind: "info",
      title: getText("position_question"),
      detail: getText("position_question_detail"),
      actions,
    };
  }
}

/** @returns {Notice[]} */
export function listNotices() {
  const [status, { client }] = [getStatus(), session];
  if (!status || !client)
    return isStarting()
      ? []
      : [{ kind: "danger", title: getText("link_lost"), detail: getText("restarting") }];
  return [
    ...iterateEvacuation(status),
    ...iterateEmergencies(status),
    ...iterateFaults(status, client),
    ...iterateCall(status),
    ...iterateLimits(status),
  ];
}

/** @type {(action: Actions[keyof Actions]) => unknown} */
export const runAction = (action) => (typeof action === "string" ? sendCommand(action) : action?.());
