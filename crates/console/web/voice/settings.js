// The voice settings of an account in this browser.

import { session } from "../api.js";

const DEFAULT_SETTINGS = {
  /** Voice starts at sign-in. */
  isEnabled: false,
  cancelsEcho: true,
  /** A `KeyboardEvent.code`, or "Pedal INDEX" for the button of a game controller. */
  talkControl: "F8",
  /** The talk key has been seen to repeat while it is down. */
  isTalkKeyRepeating: false,
};

const getStorageKey = () => `quayvox-voice-1:${session.name}`;

/** @type {() => typeof DEFAULT_SETTINGS} */
export const getSettings = () => ({
  ...DEFAULT_SETTINGS,
  ...JSON.parse(localStorage.getItem(getStorageKey()) ?? "{}"),
});

/** @type {(changes: Partial<typeof DEFAULT_SETTINGS>) => void} */
export const updateSettings = (changes) =>
  localStorage.setItem(getStorageKey(), JSON.stringify({ ...getSettings(), ...changes }));
