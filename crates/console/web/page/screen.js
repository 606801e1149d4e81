// The one screen of a running headset. Its buttons never move, so that a glove finds them unseen.

import { createButton, createElement, setText } from "../dom.js";
import { isLatched, setLatch } from "./buttons.js";
import { createEmergencyButton } from "./emergency_button.js";
import { isOnTcp, listChannels, listNotices, runAction } from "./notices.js";
import { getStatus, isStarting, sendCommand, session, talkControls } from "./session.js";
import { createSignInPanel, describeChannel, showChannelSheet } from "./sheets.js";
import { getText } from "./texts.js";
import { closeSheet, createIcon } from "./widgets.js";

/** @typedef {import("../voice/headset.js").HeadsetStatus} Status */
/** @typedef {import("./notices.js").Notice} Notice */

/** A notice's button ignores a tap that was aimed at what was there before. */
const TAP_GUARD_MS = 500;

/** @param {Status | undefined} status */
function getLinkState(status) {
  if (!status?.is_link_up) return isStarting() ? "connecting" : "down";
  return isOnTcp() || status.is_fallback ? "slow" : "up";
}

/**
 * Returns who hears the next burst, or the empty string.
 * @param {Status} status
 */
function describeTarget({ call, channels }) {
  if (call && (call.has_talk_button || call.state === "calling")) return call.user;
  const channel = channels.find(({ is_selected }) => is_selected);
  return channel?.emergency_of ? getText("emergency_of", channel.emergency_of) : (channel?.name ?? "");
}

/**
 * Returns why a press would reach no one.
 * @param {Status | undefined} status
 * @returns {import("./texts.js").TextKey | undefined}
 */
function findTalkObstacle(status) {
  if (!status?.is_link_up) return isStarting() ? "link_connecting" : "link_down";
  if (status.is_signed_out) return "not_signed_in";
  if (status.muted) return "muted";
  if (status.is_microphone_lost || session.client?.devices.microphoneProblem) return "no_microphone";
  if (status.channels.some(({ is_selected, can_speak }) => is_selected && !can_speak)) return "listen_only";
  if (describeTarget(status)) return undefined;
  const channels = listChannels(status);
  if (channels.some(({ can_speak }) => can_speak)) return "choose_channel";
  return channels.length ? "listen_only" : "no_channel";
}

/** @param {Notice} notice */
function createNotice({ kind, title, detail, actions = {} }) {
  const buttons = Object.entries(actions).map(([key, action]) => {
    const button = createButton(getText(/** @type {import("./texts.js").TextKey} */ (key)), () =>
      runAction(action),
    );
    button.disabled = true;
    setTimeout(() => (button.disabled = false), TAP_GUARD_MS);
    return button;
  });
  return createElement(
    "section",
    { className: `notice ${kind}`, role: kind === "info" ? "status" : "alert" },
    createElement("h2", {}, title),
    createElement("p", {}, detail),
    buttons.length > 0 && createElement("div", "actions", ...buttons),
  );
}

export class Screen {
  #link = createElement("span", { role: "status" });
  #user = createElement("span", "user");
  #channelName = createElement("strong", {});
  #channelDetail = createElement("small", {});
  #talkers = createElement("span", {});
  #notices = createElement("div", "notices");
  #signInPanel = createSignInPanel();
  #talkTitle = createElement("strong", {});
  #talkDetail = createElement("span", {});
  #talkButton = createElement("button", {}, createIcon("microphone"), this.#talkTitle, this.#talkDetail);
  #dispatchButton = createButton("", () => sendCommand("call-dispatch"), "dispatch");
  #talkerRow = createElement(
    "div",
    { className: "talkers", role: "status", ariaLabel: getText("talkers") },
    createIcon("speaker"),
    this.#talkers,
  );
  #feed = createElement("div", "feed", this.#notices, this.#signInPanel);
  /** @type {Map<string, HTMLElement>} By the notice's contents. */
  #noticeElements = new Map();

  /** @param {() => void} showMenu */
  constructor(showMenu) {
    const menuButton = Object.assign(createButton("", showMenu), { ariaLabel: getText("menu") });
    menuButton.append(createIcon("menu"));
    const channelButton = createButton("", showChannelSheet, "channel");
    channelButton.append(
      createElement("span", {}, this.#channelDetail, this.#channelName),
      createIcon("chevron"),
    );
    this.#dispatchButton.append(createIcon("headset"), createElement("span", {}, getText("call_dispatch")));
    talkControls.attachButton(this.#talkButton);
    this.#talkButton.addEventListener("pointerup", () => setLatch(false));
    this.element = createElement(
      "main",
      "radio",
      createElement("header", {}, this.#link, this.#user, menuButton),
      channelButton,
      createElement("div", "middle", this.#talkerRow, this.#feed),
      this.#talkButton,
      createElement("footer", {}, this.#dispatchButton, createEmergencyButton()),
    );
  }

  updateScreen() {
    const status = getStatus();
    const linkState = getLinkState(status);
    this.#link.className = `link ${linkState}`;
    setText(this.#link, getText(`link_${linkState}`));
    setText(this.#user, status?.user ?? "");
    const volume = document.getElementById("volume");
    if (volume && status) setText(volume, getText("volume", status.volume_percent));
    this.#updateChannel(status);
    this.#updateTalkButton(status);
    this.#updateNotices();
    this.#dispatchButton.disabled = !status || status.is_signed_out || !!status.call;
    this.#signInPanel.hidden = !status?.is_signed_out;
  }

  /** @param {Status | undefined} status */
  #updateChannel(status) {
    const channels = status ? listChannels(status) : [];
    const shown =
      channels.find(({ is_selected }) => is_selected) ?? (channels.length === 1 ? channels[0] : undefined);
    const name = shown?.name ?? (status && describeTarget(status));
    setText(this.#channelName, name || getText(channels.length ? "choose_channel" : "no_channel"));
    setText(this.#channelDetail, (shown && describeChannel(shown)) || getText("channel"));
    const talkers = (status?.channels ?? []).flatMap((channel) =>
      channel.talkers.map(({ name }) =>
        channel === shown || !channels.includes(channel) ? name : `${name} (${channel.name})`,
      ),
    );
    setText(this.#talkers, talkers.join(", ") || (status?.is_link_up ? getText("no_one_talking") : "–"));
    this.#talkerRow.classList.toggle("active", talkers.length > 0);
  }

  /** @param {Status | undefined} status */
  #updateTalkButton(status) {
    const obstacle = findTalkObstacle(status);
    // An emergency opens the microphone with no press, and to other listeners than the button has.
    const isPressed = talkControls.controls.size > 0;
    const isTalking = !!status?.is_talking && (!obstacle || !isPressed);
    const target = isTalking && !isPressed ? "" : status && describeTarget(status);
    this.#talkButton.dataset.state = isTalking ? "talking" : obstacle ? "blocked" : "ready";
    setText(this.#talkTitle, getText(isTalking ? "talking" : obstacle ? "cannot_talk" : "hold_to_talk"));
    setText(
      this.#talkDetail,
      obstacle ? getText(obstacle) : isLatched() ? `${target} · ${getText("click_to_stop")}` : (target ?? ""),
    );
  }

  #updateNotices() {
    const previous = this.#noticeElements;
    this.#noticeElements = new Map();
    for (const notice of listNotices()) {
      const key = JSON.stringify(notice);
      this.#noticeElements.set(key, previous.get(key) ?? createNotice(notice));
      if (previous.has(key) || !["danger", "call"].includes(notice.kind)) continue;
      closeSheet();
      this.#feed.scrollTop = 0;
    }
    for (const [key, element] of previous) if (!this.#noticeElements.has(key)) element.remove();
    [...this.#noticeElements.values()].forEach((element, index) => {
      const current = this.#notices.children[index];
      if (current !== element) this.#notices.insertBefore(element, current ?? null);
    });
  }
}
