// The voice controls. They are a bar above every page, and fill the Voice page, which suits a phone.

import { takeLinkParameter } from "../api.js";
import { createButton, createElement, setText } from "../dom.js";
import { store } from "../store.js";
import { createAlarmBanner, startVoiceAlarm } from "./alarm.js";
import { findEvacuatedSite, listAlertsOf, showCallDialog } from "./calls.js";
import { createChannelList, showListenDialog } from "./channels.js";
import {
  adoptMovedState,
  explainUnavailability,
  findProblem,
  publishVoiceUpdate,
  startVoice,
  stopVoice,
  subscribeToVoice,
  voice,
} from "./client.js";
import { isSelectionPending, requestAnswer, requestSelection } from "./selection.js";
import { getSettings, loadSettings, updateSettings } from "./settings.js";
import {
  attachTalkButton,
  cancelBinding,
  getTalkControlName,
  listenForTalkControls,
  startBinding,
  talkControl,
} from "./talk_control.js";

let isInitialized = false;

/** @param {boolean} isEnabled */
function setVoiceEnabled(isEnabled) {
  updateSettings({ isEnabled });
  if (isEnabled) startVoice();
  else stopVoice();
}

/** @type {(user: import("../store.js").User | undefined, name: string) => boolean} */
const isUserOrHolder = (user, name) => user?.name === name || user?.details.device === name;

/** @param {string} name */
const isOffline = (name) =>
  store.isLive && ![...store.presence.keys()].some((id) => isUserOrHolder(store.users.get(id), name));

/** @param {string} name */
const isUnheldDevice = (name) =>
  listAlertsOf(name).some(({ user }) => !store.users.has(user)) &&
  ![...store.users.values()].some((user) => isUserOrHolder(user, name));

/** @param {import("./client.js").HeadsetStatus} status */
function describeTalkTarget({ channels, call }) {
  const channel = channels.find(({ is_selected }) => is_selected);
  const sender = channel?.emergency_of;
  if (sender)
    return `Emergency: ${sender}${isOffline(sender) && !isUnheldDevice(sender) ? " (offline)" : ""}`;
  return call?.has_talk_button
    ? `Call: ${call.user}`
    : channel && [channel.name, ...channel.patched_with].join(" + ");
}

/**
 * Returns why a press would reach nobody although there is a link and a target, or the empty string.
 * @param {import("./client.js").HeadsetStatus} status
 */
function explainTalkFailure({ is_microphone_lost, channels, call }) {
  if (findProblem()?.title === "Cannot hear or talk") return "Cannot talk: voice has stopped";
  if (is_microphone_lost || voice.client?.devices.microphoneProblem) return "Cannot talk: no microphone";
  const sender = channels.find(({ is_selected }) => is_selected)?.emergency_of;
  if (sender) return isUnheldDevice(sender) ? `${sender} cannot hear you: nobody is signed in` : "";
  return call?.has_talk_button && isOffline(call.user) ? `Cannot talk: ${call.user} is offline` : "";
}

/** @param {AbortSignal} signal */
function createTalkButton(signal) {
  const [action, target, key] = [
    createElement("span", {}),
    createElement("strong", {}),
    createElement("kbd", {}),
  ];
  const button = createElement("button", { type: "button" }, createElement("span", {}, action, key), target);
  attachTalkButton(button);
  subscribeToVoice(() => {
    const status = voice.client?.status;
    const channel = status && describeTalkTarget(status);
    const obstacle = !status?.is_link_up
      ? "Connecting"
      : status.muted
        ? "You are muted"
        : isSelectionPending() && !status.is_talking
          ? "Changing target"
          : channel
            ? explainTalkFailure(status)
            : "No talk channel";
    const isTalking = !obstacle && !!status?.is_talking;
    setText(action, obstacle || (isTalking ? "Talking" : "Hold to talk"));
    setText(key, obstacle ? "" : getTalkControlName());
    setText(target, channel ?? "");
    button.classList.toggle("primary", !obstacle);
    button.ariaPressed = String(isTalking);
  }, signal);
  return button;
}

/**
 * @param {string} className
 * @param {AbortSignal} signal
 */
function createVoiceControls(className, signal) {
  const listenButton = createButton("Listen to…", showListenDialog);
  const callButton = createButton("Call…", showCallDialog);
  const controls = createElement(
    "section",
    { className: `voice-controls ${className}`, ariaLabel: "Voice" },
    createAlarmBanner(signal),
    createTalkButton(signal),
    createElement("div", "row voice-actions", listenButton, callButton),
    createChannelList(signal),
  );
  subscribeToVoice(() => {
    controls.hidden = !voice.isOn;
    listenButton.disabled = callButton.disabled = !voice.client?.status;
  }, signal);
  return controls;
}

/** @param {AbortSignal} signal */
function createSettings(signal) {
  // Binding lasts only while its button has the focus. Safari focuses no button on a click.
  const bindButton = createButton("", () => {
    bindButton.focus();
    startBinding();
  });
  bindButton.onblur = cancelBinding;
  signal.addEventListener("abort", cancelBinding);
  const checkbox = createElement("input", { type: "checkbox", checked: getSettings().cancelsEcho });
  checkbox.onchange = () => {
    updateSettings({ cancelsEcho: checkbox.checked });
    startVoice();
  };
  const settings = createElement(
    "div",
    "row voice-settings",
    bindButton,
    createElement("label", {}, "Cancel echo (not needed with headphones)", checkbox),
    createButton("Turn voice off", () => setVoiceEnabled(false)),
  );
  subscribeToVoice(() => {
    settings.hidden = !voice.isOn;
    setText(
      bindButton,
      talkControl.isBinding ? "Press a key or pedal…" : `Talk key or pedal: ${getTalkControlName()}`,
    );
  }, signal);
  return settings;
}

/**
 * Call it whenever the session's rights change. It starts voice if the account last used it here.
 * @param {AbortSignal} signal
 */
export function createVoiceBar(signal) {
  const bar = createVoiceControls("voice-bar", signal);
  adoptMovedState();
  if (explainUnavailability()) stopVoice();
  else if (!voice.isOn && loadSettings().isEnabled) startVoice();
  if (!isInitialized) {
    isInitialized = true;
    listenForTalkControls();
    startVoiceAlarm();
    const sender = takeLinkParameter("answer");
    if (sender) requestAnswer(sender);
  }
  publishVoiceUpdate();
  return bar;
}

/**
 * A phone that locks its screen hides the talk button, and may suspend the page.
 * @param {AbortSignal} signal
 */
function keepScreenOn(signal) {
  async function requestLock() {
    const lock = await navigator.wakeLock?.request().catch(() => undefined);
    if (signal.aborted) lock?.release();
    signal.addEventListener("abort", () => lock?.release());
  }
  document.addEventListener("visibilitychange", requestLock, { signal });
  requestLock();
}

/** @param {AbortSignal} signal */
export function createVoicePage(signal) {
  const obstacle = explainUnavailability();
  if (obstacle) return [createElement("p", "banner warning", obstacle)];
  const invitation = createElement(
    "section",
    "panel voice-invitation",
    createElement("h2", {}, "Voice is off"),
    createElement(
      "p",
      {},
      "Listen to channels, talk, and answer emergencies from this browser. The board and the audit log show what you listen to.",
    ),
    createButton("Turn voice on", () => setVoiceEnabled(true), "primary"),
  );
  subscribeToVoice(() => (invitation.hidden = voice.isOn), signal);
  keepScreenOn(signal);
  const elements = [invitation, createVoiceControls("voice-page", signal), createSettings(signal)];
  publishVoiceUpdate();
  return elements;
}

/**
 * Returns a button for an emergency's row, which also turns voice on.
 * @param {string} userName
 */
export function createAnswerButton(userName) {
  function answerEmergency() {
    if (!voice.isOn) setVoiceEnabled(true);
    requestAnswer(userName);
  }
  return !explainUnavailability() && createButton("Answer", answerEmergency, "link");
}

/**
 * Returns a button that gives the talk button to the evacuation of `site`, and also turns voice on.
 * @param {string} site
 */
export function createAddressButton(site) {
  function addressEvacuation() {
    if (!voice.isOn) setVoiceEnabled(true);
    requestSelection(`address-evacuation ${site}`, (channel) => findEvacuatedSite(channel) === site);
  }
  return !explainUnavailability() && createButton("Address everyone", addressEvacuation);
}
