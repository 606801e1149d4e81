// The channel list, the menu and the sign-in form.

import { createButton, createElement } from "../dom.js";
import { canInstall, hasStoredCopy, hasUpdate, installPage } from "./installation.js";
import { listChannels } from "./notices.js";
import { getStatus, sendCommand, session } from "./session.js";
import { LANGUAGES, getText, language } from "./texts.js";
import { closeSheet, createLineForm, showHint, showSheet } from "./widgets.js";

/** @param {import("../voice/headset.js").ChannelStatus} channel */
export const describeChannel = ({ can_speak, safety_critical, recorded, patched_with }) =>
  [
    !can_speak && getText("listen_only"),
    safety_critical && getText("safety_critical"),
    recorded && getText("recorded"),
    patched_with.length && getText("patched", patched_with.join(", ")),
  ]
    .filter(Boolean)
    .join(" · ");

/** @type {(key: import("./texts.js").TextKey, handleClick: () => unknown) => HTMLElement} */
const createMenuButton = (key, handleClick) =>
  createButton(getText(key), () => [closeSheet(), handleClick()]);

export function showChannelSheet() {
  const status = getStatus();
  const buttons = (status ? listChannels(status) : []).map((channel) => {
    const button = createButton("", () => [closeSheet(), sendCommand(`channel ${channel.name}`)], "choice");
    button.append(
      createElement("strong", {}, channel.name),
      createElement("small", {}, describeChannel(channel)),
    );
    return Object.assign(button, { disabled: !channel.can_speak, ariaPressed: String(channel.is_selected) });
  });
  showSheet(
    getText("choose_channel"),
    ...buttons,
    !buttons.length && createElement("p", {}, getText("no_channel")),
  );
}

function createVolumeRow() {
  const label = createElement("output", { id: "volume" });
  const buttons = /** @type {const} */ ([
    ["−", "down", "quieter"],
    ["+", "up", "louder"],
  ]).map(([sign, step, key]) =>
    Object.assign(
      createButton(sign, () => sendCommand(`volume ${step}`)),
      { ariaLabel: getText(key) },
    ),
  );
  return createElement("div", "volume", buttons[0], label, buttons[1]);
}

/** @param {{selectLanguage(code: string): void, turnOff(): void}} handlers */
export function showMenu({ selectLanguage, turnOff }) {
  const [status, grant] = [getStatus(), session.client?.grant];
  const expiry =
    grant?.expires_at &&
    new Date(grant.expires_at).toLocaleString(language, {
      weekday: "long",
      hour: "2-digit",
      minute: "2-digit",
      hourCycle: "h23",
    });
  const languageButtons = Object.entries(LANGUAGES).map(([code, name]) =>
    Object.assign(
      createButton(name, () => selectLanguage(code)),
      { lang: code, ariaPressed: String(code === language) },
    ),
  );
  showSheet(
    status?.user ?? getText("menu"),
    expiry && createElement("p", {}, getText("guest_until", expiry)),
    createVolumeRow(),
    grant?.profile !== "guest" &&
      createLineForm(getText("call_person"), getText("call"), (name) => [
        closeSheet(),
        sendCommand(`call ${name}`),
      ]),
    createMenuButton("radio_check", () => [sendCommand("radio-check"), showHint("radio_check_started")]),
    grant?.is_pooled && !status?.is_signed_out && createMenuButton("sign_out", () => sendCommand("sign-out")),
    createElement("div", "actions", ...languageButtons),
    canInstall() && createMenuButton("install", installPage),
    hasUpdate() && createMenuButton("update", () => location.reload()),
    createMenuButton("turn_off", turnOff),
    createElement("p", {}, getText("locked_phone")),
    !hasStoredCopy() && createElement("p", {}, getText("no_stored_copy")),
  );
}

/** @type {AbortController | undefined} */
let badgeScan;

/** A badge is its serial number, in hexadecimal. */
async function scanBadge() {
  badgeScan?.abort();
  const [reader, scan] = [
    new /** @type {any} */ (globalThis).NDEFReader(),
    (badgeScan = new AbortController()),
  ];
  reader.onreading = (/** @type {{serialNumber: string}} */ { serialNumber }) => {
    scan.abort();
    sendCommand(`sign-in ${serialNumber.replaceAll(":", "").toUpperCase()}`);
  };
  await reader.scan({ signal: scan.signal }).then(
    () => showHint("hold_badge"),
    () => showHint("command_failed"),
  );
}

export const createSignInPanel = () =>
  createElement(
    "section",
    "sign-in",
    createElement("h2", {}, getText("sign_in_title")),
    createLineForm(getText("badge"), getText("sign_in"), (badge) => sendCommand(`sign-in ${badge}`)),
    "NDEFReader" in globalThis && createButton(getText("scan_badge"), scanBadge),
  );
