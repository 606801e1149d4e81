// What was said and heard on one channel, or by one person: playback, receipts, holes, route changes and alarms.

import { appendQuery, getJson, session } from "../api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  createTable,
  formatCount,
  formatTime,
  getUtcOffsetS,
} from "../dom.js";
import { downloadFile } from "../downloads.js";
import { createForm, createLineList, createNameField } from "../forms.js";
import { createOverview, EVENT_KINDS, formatSecond } from "../incidents/overview.js";
import { BYTES_PER_MS, RecordingPlayer } from "../incidents/player.js";
import { store, toSearchText } from "../store.js";

/** @typedef {{user: string, played_frame_count: number | null, inaudible_frame_count: number, text: string}} Receipt */
/** @typedef {{frame_count: number, has_audio: boolean, listeners: Receipt[]}} Burst */
/** @typedef {{kind: string, time: string, until: string | null, user: string | null, text: string, burst?: Burst, channel?: string, channel_id?: string}} TimelineEvent */
/** @typedef {{channel: string, channel_id: string, user?: string, from: string, until: string, events: TimelineEvent[], warnings: string[], damaged: boolean}} Timeline */

const DEFAULT_DURATION_MS = 600_000;
const MAX_DURATION_MS = 7_200_000;
/** A listener who played less of a burst is highlighted. */
const MIN_PLAYED_SHARE = 0.95;
/** The receipts of more listeners are shown on request. */
const MAX_INLINE_RECEIPT_COUNT = 4;

/** @type {import("../api.js").Query | null} What the page shows when it next opens. */
let requestedQuery = null;

/**
 * @param {string} channel
 * @param {number} fromMs
 * @param {number} untilMs It is brought forward to the longest interval.
 */
export function showRecording(channel, fromMs, untilMs) {
  const times = [fromMs, Math.min(untilMs, fromMs + MAX_DURATION_MS)];
  const [from, until] = times.map((time) => new Date(time).toISOString());
  requestedQuery = { channel, from, until, utc_offset_s: getUtcOffsetS(fromMs) };
  location.hash = "#incidents";
}

function* listChannels() {
  yield* store.channels.values();
  for (const name of Object.values(store.sites).map((site) => `evacuation of ${site}`))
    yield { id: 0, name, searchText: toSearchText(name), site: null };
}

/** @param {Burst} burst */
function createReceipts({ frame_count, listeners }) {
  /** @type {(receipt: Receipt) => boolean} */
  const hasMissed = (receipt) =>
    (receipt.played_frame_count ?? 0) - receipt.inaudible_frame_count < MIN_PLAYED_SHARE * frame_count;
  /** @type {(receipt: Receipt) => string} */
  const formatReceipt = ({ user, text }) => `${user}'s headset ${text}.`;
  if (listeners.length <= MAX_INLINE_RECEIPT_COUNT)
    return listeners.map((receipt) =>
      createElement("p", hasMissed(receipt) ? "missed" : "secondary", formatReceipt(receipt)),
    );
  const [missed, others] = [true, false].map((value) =>
    listeners.filter((receipt) => hasMissed(receipt) === value),
  );
  const summary = `${others.length} of ${formatCount(listeners.length, "listener")} confirmed ${100 * MIN_PLAYED_SHARE}% or more`;
  const details = createElement(
    "details",
    {},
    createElement("summary", missed.length ? "missed" : "secondary", summary),
  );
  const showLines = () => details.append(createLineList([...missed, ...others].map(formatReceipt)));
  details.addEventListener("toggle", showLines, { once: true });
  return [details];
}

/**
 * @param {Timeline} timeline
 * @param {AbortSignal} signal
 * @param {(channelId: string) => unknown} showChannel Shows that channel's timeline of the same interval.
 */
function createTimelinePanel(timeline, signal, showChannel) {
  const { channel, channel_id, from, until, events, warnings, damaged } = timeline;
  const canPlay = session.can_play_recordings && !timeline.user;
  const position = createElement("span", { className: "secondary", role: "timer" });
  const stopButton = Object.assign(
    createButton("Stop", () => player.stopPlayback()),
    { disabled: true },
  );
  const player = new RecordingPlayer(channel_id, (timeMs, isLoading) => {
    overview.showPosition(timeMs);
    stopButton.disabled = timeMs === null;
    position.textContent =
      timeMs === null ? "" : `${isLoading ? "Loading" : "Playing"} ${formatSecond(timeMs)}`;
  });
  signal.addEventListener("abort", () => player.stopPlayback());
  /** @type {(start: string, end: string) => Promise<void>} */
  const playInterval = (start, end) => player.playInterval(Date.parse(start), Date.parse(end));
  /** @type {(label: string, extension: string) => HTMLElement} */
  const createExportButton = (label, extension) =>
    createButton(label, () => {
      const query = { channel_id, from, until, utc_offset_s: getUtcOffsetS(from) };
      return downloadFile(
        appendQuery(`/v1/recording.${extension}`, query),
        `${channel} ${new Date(from).toLocaleString("sv").replaceAll(":", "")}.${extension}`,
        extension === "wav" ? (Date.parse(until) - Date.parse(from)) * BYTES_PER_MS : undefined,
      );
    });

  const rows = events.map(
    ({ kind, time, until: end, user, text, burst, channel: eventChannel, channel_id: eventChannelId }) => [
      createElement("time", { dateTime: time }, formatSecond(time)),
      createBadge(...(EVENT_KINDS[kind] ?? [kind, ""])),
      user,
      createElement("div", {}, createElement("p", {}, text), ...(burst ? createReceipts(burst) : [])),
      eventChannel
        ? createButton(eventChannel, () => showChannel(eventChannelId ?? ""), "link")
        : canPlay &&
          burst?.has_audio &&
          createRow(
            createButton("Play", () => playInterval(time, end ?? until), "link"),
            createButton("Play from here", () => playInterval(time, until), "link"),
          ),
    ],
  );
  const table = createTable(
    ["Time", "Kind", "User", "Event", timeline.user ? "Channel" : ""],
    rows,
    "Nothing happened in this interval.",
  );
  const overview = createOverview(timeline, (event) => {
    const row = table.querySelectorAll("tbody tr")[events.indexOf(event)];
    table.querySelector(".current")?.classList.remove("current");
    row.classList.add("current");
    row.scrollIntoView({ block: "nearest" });
  });
  const firstAudio = events.find(({ burst }) => burst?.has_audio);
  const hasAudio = firstAudio !== undefined;
  const audioStart = firstAudio && Date.parse(firstAudio.time) > Date.parse(from) ? firstAudio.time : from;
  const controls = canPlay
    ? createRow(
        hasAudio && createButton("Play all", () => playInterval(audioStart, until), "primary"),
        hasAudio && stopButton,
        hasAudio && createExportButton("Export audio", "wav"),
        createExportButton("Export incident", "zip"),
        createElement("span", "secondary", "Each playback and export is audited."),
        position,
      )
    : createElement(
        "p",
        "secondary",
        timeline.user
          ? "Open a channel for its recording, and for everyone's receipts."
          : "Playback and export need a right that an admin can grant.",
      );
  return createPanel(
    `${timeline.user ?? channel}, ${formatTime(from)} to ${formatSecond(until)}`,
    ...warnings.map((warning) => createElement("p", `banner ${damaged ? "danger" : "warning"}`, warning)),
    controls,
    overview.element,
    table,
  );
}

/** @param {AbortSignal} signal */
export function createIncidentPage(signal) {
  const result = createElement("div", "timeline");
  let controller = new AbortController();
  /** @param {import("../api.js").Query} query */
  async function showTimeline(query) {
    controller.abort();
    controller = new AbortController();
    result.replaceChildren();
    const timeline = await getJson("/v1/timeline", query);
    /** @type {(channelId: string) => Promise<void>} */
    const showChannel = (channelId) => showTimeline({ ...query, user: undefined, channel_id: channelId });
    result.replaceChildren(
      createTimelinePanel(timeline, AbortSignal.any([signal, controller.signal]), showChannel),
    );
  }
  const nameFields = [
    createNameField("Channel", "channel", listChannels),
    createNameField("Or person", "user", () => store.users.values()),
  ];
  const inputs = nameFields.flatMap((field) => [...field.querySelectorAll("input")]);
  // A channel that is filled in without an input event must suffice.
  inputs[1].required = false;
  inputs.forEach((input, index) =>
    input.addEventListener("input", () => {
      input.required = true;
      Object.assign(inputs[1 - index], { value: "", required: false });
    }),
  );
  const fields = [
    ...nameFields,
    createField("From (default: 10 minutes before)", "from", { type: "datetime-local", step: "1" }),
    createField("Until (default: now)", "until", { type: "datetime-local", step: "1" }),
  ];
  const form = createForm(fields, "Show", (values) => {
    const untilMs = values.until ? Date.parse(values.until) : Date.now();
    const fromMs = values.from ? Date.parse(values.from) : untilMs - DEFAULT_DURATION_MS;
    const [from, until] = [fromMs, untilMs].map((time) => new Date(time).toISOString());
    const [channel, user] = [values.channel.trim(), values.user.trim()];
    return showTimeline({ channel, user, from, until, utc_offset_s: getUtcOffsetS(fromMs) });
  });
  if (requestedQuery) showTimeline(requestedQuery);
  requestedQuery = null;
  return [createPanel("Incident timeline", form), result];
}
