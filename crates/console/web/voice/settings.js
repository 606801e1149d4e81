// The voice settings of an account in this browser.

import { linkParameters, session } from "../api.js";

const DEFAULT_SETTINGS = {
  /** Voice starts at sign-in. */
  isEnabled: false,
  cancelsEcho: true,
  /** A `KeyboardEvent.code`, or "Pedal INDEX" for the button of a game controller. */
  talkControl: "F8",
  /** The talk key has been seen to repeat while it is down. */
  isTalkKeyRepeating: false,
};

/** The talk control of a session that had voice on, and has moved here from another control node. */
let movedTalkControl = new URLSearchParams(location.hash.slice(1)).get("voice");

const getStorageKey = () => `quayvox-voice-1:${session.name}`;

/** @type {() => typeof DEFAULT_SETTINGS} */
export const getSettings = () => ({
  ...DEFAULT_SETTINGS,
  ...JSON.parse(localStorage.getItem(getStorageKey()) ?? "{}"),
});

/** @param {Partial<typeof DEFAULT_SETTINGS>} changes */
export function updateSettings(changes) {
  const settings = { ...getSettings(), ...changes };
  linkParameters.voice = settings.isEnabled ? settings.talkControl : "";
  localStorage.setItem(getStorageKey(), JSON.stringify(settings));
}

/** Call it after sign-in. */
export function loadSettings() {
  updateSettings(movedTalkControl ? { isEnabled: true, talkControl: movedTalkControl } : {});
  movedTalkControl = null;
  return getSettings();
}
