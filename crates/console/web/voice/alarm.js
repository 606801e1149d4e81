// Tells the dispatcher that this page cannot hear or talk: by a banner, a tone and the tab's title.

import { createButton, createElement, formatError, setText } from "../dom.js";
import { publishUpdate } from "../store.js";
import { startInterval } from "../timers.js";
import { TONE_INTERVAL_MS, playTone } from "./alarm_tone.js";
import {
  findProblem,
  getAudibleStatus,
  isPlayingEmergency,
  isStarting,
  sendCommand,
  startVoice,
  subscribeToVoice,
  voice,
} from "./client.js";

/** @type {Set<string>} */
const silencedCauses = new Set();

/** @type {(problem?: import("./client.js").Problem) => boolean} */
const preventsHearing = (problem) => !!problem?.title.startsWith("Cannot hear");

/** @returns {import("./client.js").Problem[]} The most urgent first. */
function listAlarms() {
  const problem = findProblem();
  if (problem && isStarting()) return [];
  if (problem && preventsHearing(problem)) return [problem];
  const alarms = problem ? [problem] : [];
  const names = voice.client?.status?.lost_members.join(", ");
  if (names) alarms.push({ title: "Contact lost", cause: `speech does not pass to or from ${names}` });
  if (voice.suspension) alarms.push({ title: "Speech may have been missed", cause: voice.suspension });
  return alarms;
}

/**
 * A silenced alarm, such as that of a page with no microphone, does not hide a later one.
 * @returns {import("./client.js").Problem | undefined}
 */
export function findAlarm() {
  const alarms = listAlarms();
  return alarms.find(({ cause }) => !silencedCauses.has(cause)) ?? alarms[0];
}

function removeEndedSilences() {
  const alarms = listAlarms();
  if (preventsHearing(alarms[0])) return;
  for (const cause of silencedCauses)
    if (!alarms.some((alarm) => alarm.cause === cause)) silencedCauses.delete(cause);
}

/** @param {AbortSignal} signal */
export function createAlarmBanner(signal) {
  const [title, cause] = [createElement("strong", {}), createElement("span", {})];
  const takeOverButton = createButton("Use this tab", startVoice);
  const silenceButton = createButton("Silence", () => {
    const alarm = findAlarm();
    if (preventsHearing(alarm)) silencedCauses.clear();
    if (alarm?.cause === voice.suspension) voice.suspension = "";
    else if (alarm) silencedCauses.add(alarm.cause);
    sendCommand("acknowledge");
  });
  const properties = { className: "voice-alarm alert", role: "alert", hidden: true };
  const banner = createElement("div", properties, title, cause, takeOverButton, silenceButton);
  subscribeToVoice(() => {
    const alarm = findAlarm();
    banner.hidden = !alarm;
    takeOverButton.hidden = !voice.client?.status?.is_replaced;
    silenceButton.disabled = silencedCauses.has(alarm?.cause ?? "");
    setText(title, alarm?.title ?? "");
    setText(cause, alarm ? `${formatError(alarm.cause).replace(/\.$/, "")}.` : "");
  }, signal);
  return banner;
}

/** The engine sounds its own alarms. This tone is for when it cannot. */
export function startVoiceAlarm() {
  /** @type {AudioContext | undefined} */
  let audio;
  let [playedAt, shownTitle] = [-Infinity, ""];
  subscribeToVoice(() => {
    const { title = "", cause = "" } = findAlarm() ?? {};
    if (title !== shownTitle) {
      shownTitle = title;
      publishUpdate("status");
    }
    removeEndedSilences();
    if (!cause || silencedCauses.has(cause)) return;
    // The engine has no alarm for a suspension, and lists its silenced alarms too.
    const isEngineAudible =
      cause === voice.suspension ? isPlayingEmergency() : getAudibleStatus()?.alarms.length;
    if (isEngineAudible || performance.now() - playedAt < TONE_INTERVAL_MS) return;
    playedAt = performance.now();
    playTone((audio ??= new AudioContext()));
  });
}

/** Sounds until a key or a click, on the sign-in form of a tab that has lost its voice. */
export function startSessionEndAlarm() {
  const audio = new AudioContext();
  const stopAlarm = startInterval(() => playTone(audio), TONE_INTERVAL_MS);
  for (const name of ["keydown", "pointerdown"]) addEventListener(name, stopAlarm, { once: true });
}
