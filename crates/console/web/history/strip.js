// One row's samples over time, as a strip of bars. The strips of a page share one time axis.

import { createElement, formatTime } from "../dom.js";
import { createShape } from "../plot.js";

/** @typedef {{from: string, until: string, interval_s: number, gaps: import("../plot.js").Period[]}} TimeRange */
/** @typedef {{share: number, kind: string, text: string}} Bar `share` is its height, from 0 to 1. */

const HOUR_MS = 3_600_000;
const MAX_TICK_COUNT = 8;
/** So that a small value stays visible. */
const MIN_SHARE = 0.06;

/** @type {(range: TimeRange, timeMs: number) => number} */
const computeShare = ({ from, until }, timeMs) =>
  (timeMs - Date.parse(from)) / (Date.parse(until) - Date.parse(from));

/**
 * Returns local midnights, or for a short range every sixth hour.
 * @param {TimeRange} range
 */
function listTicks({ from, until }) {
  const [fromMs, untilMs] = [from, until].map(Date.parse);
  const dayCount = (untilMs - fromMs) / (24 * HOUR_MS);
  const stepH =
    dayCount <= 2 ? 6 : dayCount <= MAX_TICK_COUNT ? 24 : 24 * 7 * Math.ceil(dayCount / 7 / MAX_TICK_COUNT);
  /** @type {Intl.DateTimeFormatOptions} */
  const format =
    stepH < 24
      ? { timeStyle: "short", hourCycle: "h23" }
      : stepH === 24
        ? { weekday: "short", day: "numeric" }
        : { day: "numeric", month: "short" };
  const [ticks, time] = [/** @type {{timeMs: number, label: string}[]} */ ([]), new Date(fromMs)];
  for (time.setHours(0, 0, 0, 0); time.getTime() < untilMs; time.setHours(time.getHours() + stepH))
    if (time.getTime() >= fromMs)
      ticks.push({ timeMs: time.getTime(), label: time.toLocaleString([], format) });
  return ticks;
}

/** @param {TimeRange} range */
export function createTimeAxis(range) {
  const labels = listTicks(range).map(({ timeMs, label }) => {
    const element = createElement("span", {}, label);
    element.style.left = `${100 * computeShare(range, timeMs)}%`;
    return element;
  });
  return createElement("div", "time-axis", ...labels);
}

/**
 * @template Figures
 * @param {TimeRange} range
 * @param {{time: string, figures: Figures}[]} samples
 * @param {(figures: Figures) => Bar} describeSample
 * @param {string} label
 */
export function createStrip(range, samples, describeSample, label) {
  /** @type {(startMs: number, endMs: number, share: number, kind: string, text: string) => SVGElement} */
  const createBar = (startMs, endMs, share, kind, text) => {
    const [x, right] = [startMs, endMs].map((timeMs) => Math.min(1, computeShare(range, timeMs)));
    const height = share > 0 ? Math.max(MIN_SHARE, Math.min(1, share)) : 0;
    const title = createShape("title", {}, `${formatTime(startMs)}: ${text}`);
    return createShape("rect", { x, y: 1 - height, width: right - x, height, class: kind }, title);
  };
  const gaps = range.gaps.map(({ from, until }) =>
    createBar(Date.parse(from), Date.parse(until), 1, "gap", "no record"),
  );
  const bars = samples.map(({ time, figures }) => {
    const [startMs, { share, kind, text }] = [Date.parse(time), describeSample(figures)];
    return createBar(startMs, startMs + range.interval_s * 1000, share, kind, text);
  });
  const lines = listTicks(range).map(({ timeMs }) => {
    const x = computeShare(range, timeMs);
    return createShape("line", { x1: x, x2: x, y1: 0, y2: 1 });
  });
  const attributes = {
    viewBox: "0 0 1 1",
    preserveAspectRatio: "none",
    class: "strip",
    role: "img",
    "aria-label": label,
  };
  return createShape("svg", attributes, ...gaps, ...bars, ...lines);
}

/**
 * Returns the shortest part of the day that holds most bad hours, if they recur in one.
 * @param {TimeRange} range
 * @param {{time: string, figures: {bad_hour_count: number}}[]} samples
 */
export function describeTimeOfDay({ interval_s }, samples) {
  const [MAX_DURATION_H, MIN_BAD_SHARE, intervalH] = [12, 0.9, interval_s / 3600];
  const badSamples = samples.filter(({ figures }) => figures.bad_hour_count > 0);
  const times = badSamples.map(({ time }) => new Date(time));
  if (times.length < 3 || times[times.length - 1].getTime() - times[0].getTime() < 24 * HOUR_MS) return "";
  /** @type {(hour: number) => string} */
  const formatHour = (hour) => `${String(hour % 24).padStart(2, "0")}:00`;
  for (let durationH = intervalH; durationH <= MAX_DURATION_H; durationH += intervalH)
    for (let start = 0; start < 24; start++) {
      const inside = times.filter((time) => ((time.getHours() - start + 24) % 24) + intervalH <= durationH);
      if (inside.length >= MIN_BAD_SHARE * times.length)
        return `mostly ${formatHour(start)} to ${formatHour(start + durationH)}`;
    }
  return "";
}
