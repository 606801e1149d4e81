// A timeline as a chart: one row for each user, and one for the channel.

import { createElement } from "../dom.js";

/** @typedef {import("../pages/incidents.js").Timeline} Timeline */
/** @typedef {import("../pages/incidents.js").TimelineEvent} TimelineEvent */

const MAX_USER_ROW_COUNT = 12;

/** @type {(time: string | number) => string} */
export const formatSecond = (time) =>
  new Date(time).toLocaleTimeString([], { timeStyle: "medium", hourCycle: "h23" });

/**
 * The label and the colour of each kind.
 * @type {Record<string, [string, string]>}
 */
export const EVENT_KINDS = {
  burst: ["Speech", "accent"],
  hole: ["Hole", "danger"],
  route_change: ["Route change", ""],
  emergency: ["Emergency", "danger"],
  evacuation: ["Evacuation", "danger"],
  alarm: ["Alarm", "warning"],
  link_down: ["Link down", "warning"],
};

/**
 * @param {Timeline} timeline
 * @param {(event: TimelineEvent) => void} selectEvent
 */
export function createOverview(timeline, selectEvent) {
  const [fromMs, untilMs] = [timeline.from, timeline.until].map(Date.parse);
  /** @type {(timeMs: number) => number} */
  const getShare = (timeMs) => Math.min(1, Math.max(0, (timeMs - fromMs) / (untilMs - fromMs)));
  /** @type {Map<string, HTMLElement>} */
  const tracks = new Map();
  /** @type {(name: string) => HTMLElement} */
  const getTrack = (name) => {
    const label = tracks.has(name) || tracks.size < MAX_USER_ROW_COUNT ? name : "Other users";
    const track = tracks.get(label) ?? createElement("div", "track");
    tracks.set(label, track);
    return track;
  };
  const channelTrack = createElement("div", "track");
  timeline.events.forEach(({ burst, user }) => burst && user && getTrack(user));
  for (const event of timeline.events) {
    const { kind, time, until, user, text } = event;
    const isOpen = !until && ["link_down", "emergency", "evacuation"].includes(kind);
    const [start, end] = [Date.parse(time), isOpen ? untilMs : Date.parse(until ?? time)].map(getShare);
    const mark = createElement("span", {
      className: `mark ${kind} ${EVENT_KINDS[kind]?.[1] ?? ""}`,
      title: `${formatSecond(time)} ${user ?? ""}: ${text}`,
      onclick: () => selectEvent(event),
    });
    Object.assign(mark.style, { left: `${100 * start}%`, width: `${100 * (end - start)}%` });
    (user && kind !== "route_change" ? getTrack(user) : channelTrack).append(mark);
  }
  const cursor = createElement("span", { className: "cursor", hidden: true });
  const ticks = [0, 0.5, 1].map((share) => formatSecond(fromMs + share * (untilMs - fromMs)));
  const element = createElement(
    "div",
    // The table has the same events.
    { className: "overview", ariaHidden: "true" },
    createElement(
      "div",
      "labels",
      ...[timeline.user ? "Routes and recording" : timeline.channel, ...tracks.keys()].map((name) =>
        createElement("div", {}, name),
      ),
    ),
    createElement(
      "div",
      "tracks",
      channelTrack,
      ...tracks.values(),
      createElement("div", "ticks secondary", ...ticks.map((tick) => createElement("span", {}, tick))),
      cursor,
    ),
  );
  /** @param {number | null} timeMs */
  function showPosition(timeMs) {
    cursor.hidden = timeMs === null;
    cursor.style.left = `${100 * getShare(timeMs ?? 0)}%`;
  }
  return { element, showPosition };
}
