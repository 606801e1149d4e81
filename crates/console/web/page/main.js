// The worker's page: which enrolment runs, and which screen shows.

import { createButton, createElement, showToast } from "../dom.js";
import { updateScreenLock } from "../suspension.js";
import { TONE_INTERVAL_MS, playTone } from "../voice/alarm_tone.js";
import { HAS_VOICE_MODULE } from "../voice/build.js";
import { WORKER_CHECK_INTERVAL_MS } from "../voice/headset.js";
import { listenForBadges } from "./badge_reader.js";
import { listenForButtons, updateMediaSession } from "./buttons.js";
import { PageClient } from "./client.js";
import { prepareStoredCopy } from "./installation.js";
import { Screen } from "./screen.js";
import { updateSensors } from "./sensors.js";
import { getStatus, isStarting, session, talkControls } from "./session.js";
import { showMenu } from "./sheets.js";
import { loadEnrolment, prepareEnrolment } from "./storage.js";
import { getText, isTextKey, language, setLanguage } from "./texts.js";
import { createLineForm, showHint, showMessage } from "./widgets.js";

/** @typedef {import("./storage.js").Enrolment} Enrolment */

const RESTART_DELAY_MS = 1000;
/** The engine sounds a cue for these, and the screen shows the cause. */
const UNREPORTED_COMMANDS = /^(press|release|battery|position|status)/;

/** @type {Screen | undefined} */
let screen;
/** @type {Enrolment | undefined} It runs, or restarts after a failure. */
let activeEnrolment;
/** Voice has ended against the worker's will, and the worker has not touched the screen since. */
let isEndUnnoticed = false;
/** @type {AudioContext | undefined} */
let alarmOutput;
let alarmPlayedAt = -Infinity;

/** @type {(url: string) => string} */
const parseToken = (url) => new URLSearchParams(url.split("#")[1]).get("enrol") ?? "";

/** @type {(enrolment: Enrolment) => string} */
const getUserName = ({ grant }) => JSON.parse(grant ?? "{}").user_name;

const removeTokenFromUrl = () => history.replaceState(null, "", "/");

function showScreen() {
  document.documentElement.lang = language;
  talkControls.releaseAll();
  /** @param {string} code */
  const selectLanguage = (code) => [setLanguage(code), showScreen()];
  screen = new Screen(() => showMenu({ selectLanguage, turnOff }));
  screen.updateScreen();
  document.body.replaceChildren(screen.element);
}

/** @param {boolean} isPlanned A crew is warned of any other end. */
function stopHeadset(isPlanned) {
  talkControls.releaseAll();
  if (isPlanned) session.client?.stopWorker();
  else session.client?.terminateWorker();
  isEndUnnoticed = false;
  [session.client, activeEnrolment, screen] = [undefined, undefined, undefined];
}

function turnOff() {
  const { own_emergency, evacuation } = getStatus() ?? {};
  if (own_emergency || (evacuation && !evacuation.is_confirmed)) return showHint("cannot_turn_off");
  stopHeadset(true);
  showMessage(
    getText("turned_off"),
    getText("turned_off_detail"),
    createButton(getText("turn_on"), () => location.reload(), "primary"),
  );
}

function createLinkForm() {
  return createLineForm(getText("paste_link"), getText("ok"), (link) => {
    if (parseToken(link)) location.hash = `enrol=${encodeURIComponent(parseToken(link))}`;
    else showHint("invalid_link");
  });
}

/** @param {"link_refused" | "revoked"} reason */
async function handleRefusal(reason) {
  stopHeadset(false);
  isEndUnnoticed = reason === "revoked";
  removeTokenFromUrl();
  const current = await loadEnrolment("current");
  const label =
    current && (reason === "revoked" ? getText("try_again") : getText("continue_as", getUserName(current)));
  showMessage(
    getText(reason),
    getText(`${reason}_detail`),
    createLinkForm(),
    label && createButton(label, () => location.reload()),
  );
}

/** @param {string} reason Why a link that may be valid was not redeemed. It stays in the address bar. */
function handleEnrolmentError(reason) {
  stopHeadset(false);
  showMessage(
    getText("enrolment_failed"),
    reason,
    createButton(getText("try_again"), () => location.reload(), "primary"),
  );
}

/** @param {string} cause */
function handleFailure(cause) {
  console.warn("voice restarts:", cause);
  const enrolment = activeEnrolment;
  session.client?.terminateWorker();
  [session.client, session.startedAt] = [undefined, -Infinity];
  talkControls.controls.clear();
  setTimeout(() => enrolment && activeEnrolment === enrolment && startClient(enrolment), RESTART_DELAY_MS);
}

/** @param {any} message */
function handleEvent(message) {
  switch (message.event) {
    case "status":
      if (message.is_replaced) return yieldToOtherTab();
      session.emergencySender = message.own_emergency?.user ?? session.emergencySender;
      if (!screen) {
        session.startedAt = performance.now();
        removeTokenFromUrl();
        showScreen();
      }
      return screen?.updateScreen();
    case "cue": {
      const key = `cue_${message.cue}`;
      return isTextKey(key) && showHint(key);
    }
    case "emergency_acknowledged":
      if (message.user === session.emergencySender) session.acknowledgedBy = message.dispatcher;
      return;
    case "signed_in":
    case "signed_out":
      return Object.assign(session, { acknowledgedBy: "", emergencySender: "" });
    case "evacuation_ended":
      return showHint("evacuation_ended");
    case "radio_check":
      return showHint(
        "radio_check_result",
        Math.round((100 * message.returned_frame_count) / (message.sent_frame_count || 1)),
      );
    case "request_refused":
    case "request_unconfirmed":
      return showToast(
        `${getText(message.request === "sign_in" ? "sign_in_failed" : "call_failed")} (${message.reason})`,
      );
    case "error":
      if (message.command && !UNREPORTED_COMMANDS.test(message.command))
        showToast(`${getText("command_failed")} (${message.message})`);
  }
}

/** @param {Enrolment} enrolment */
function startClient(enrolment) {
  activeEnrolment = enrolment;
  session.client = new PageClient(enrolment, {
    handleEvent,
    handleFailure,
    handleRefusal,
    handleEnrolmentError,
  });
}

function yieldToOtherTab() {
  stopHeadset(false);
  showMessage(
    getText("other_tab"),
    getText("other_tab_detail"),
    createButton(getText("use_here"), () => location.reload(), "primary"),
  );
}

/** Resolves once no other tab runs the headset. The held lock also discourages a suspension. */
const takeOverHeadset = () =>
  new Promise((resolve) =>
    navigator.locks
      .request("quayvox-page", { steal: true }, () => new Promise(resolve))
      .catch(yieldToOtherTab),
  );

/**
 * Resolves to whether the worker wants the link's enrolment in place of `current`.
 * @param {Enrolment} current
 */
const confirmReplacement = (current) =>
  new Promise((resolve) =>
    showMessage(
      getText("replace_question"),
      getText("replace_detail", getUserName(current)),
      createButton(getText("use_new_link"), () => resolve(true), "primary"),
      createButton(getText("continue_as", getUserName(current)), () => resolve(false)),
    ),
  );

/** The engine sounds its own alarms. This tone is for when it cannot. */
function updateAlarm() {
  const isSilentFailure = !!screen && !isStarting() && !session.client?.getAudibleStatus();
  const needsAlarm = isSilentFailure || isEndUnnoticed || !!session.client?.suspensionMs;
  if (!needsAlarm || performance.now() - alarmPlayedAt < TONE_INTERVAL_MS) return;
  alarmPlayedAt = performance.now();
  playTone((alarmOutput ??= new AudioContext()));
}

function runPeriodicChecks() {
  session.client?.checkWorker();
  updateScreenLock(!!activeEnrolment);
  updateSensors();
  updateMediaSession();
  updateAlarm();
  screen?.updateScreen();
  if (!screen && session.client?.isEnrolmentDelayed)
    showMessage(getText("enrolling"), getText("enrolment_delayed"));
}

async function startPage() {
  document.documentElement.lang = language;
  if (!HAS_VOICE_MODULE) return showMessage(getText("no_module"), getText("no_module_detail"));
  if (!crossOriginIsolated || !navigator.mediaDevices)
    throw new Error("no shared memory or no microphone API");
  showMessage(getText("loading"), "", createElement("progress", {}));
  await prepareStoredCopy();
  const token = parseToken(location.href);
  const previous = await loadEnrolment("current");
  const usesToken = token && token !== previous?.token && (!previous || (await confirmReplacement(previous)));
  if (!usesToken && !previous)
    return showMessage(getText("not_enrolled"), getText("not_enrolled_detail"), createLinkForm());
  showMessage(getText(usesToken ? "enrolling" : "loading"), "", createElement("progress", {}));
  await takeOverHeadset();
  const enrolment = await (usesToken ? prepareEnrolment(token) : loadEnrolment("current"));
  if (enrolment) startClient(enrolment);
}

listenForButtons();
listenForBadges();
addEventListener("hashchange", () => parseToken(location.href) && location.reload());
addEventListener("pointerdown", () => (isEndUnnoticed = false));
// A page that returns from the back-forward cache has lost its Worker's sessions.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
document.addEventListener("visibilitychange", () => updateScreenLock(!!activeEnrolment));
setInterval(runPeriodicChecks, WORKER_CHECK_INTERVAL_MS);
startPage().catch((error) => {
  console.warn("the page cannot start:", error);
  showMessage(getText("unsupported"), getText("unsupported_detail"));
});
