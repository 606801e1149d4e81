// The on-time share over time. The axis is logarithmic in the late share, which separates 99% from 99.9%.

import { createElement, formatClockTime, formatCount, formatTime } from "./dom.js";

/** @typedef {{time: string, frame_count: number, on_time_percent: number}} Sample */
/** @typedef {{from: string, until: string}} Period */

const [LEFT, RIGHT, TOP, BOTTOM] = [50, 385, 14, 120];
const WIDTH = 400;
const AXIS_PERCENTS = [0, 90, 99, 99.9, 99.99];
const TICK_INTERVALS_MS = [2, 10, 120].map((minutes) => minutes * 60_000);
const MAX_TICK_COUNT = 6;

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => SVGElement} */
export const createShape = (tag, attributes, ...children) => {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.append(...children);
  return shape;
};

/** @type {(percent: number) => number} */
const computeY = (percent) =>
  BOTTOM - (BOTTOM - TOP) * Math.min(-Math.log10(1 - percent / 100) / (AXIS_PERCENTS.length - 1), 1);

/** @type {(sample: Sample) => string} */
const describeSample = ({ time, on_time_percent, frame_count }) =>
  `${formatTime(time)}: ${on_time_percent.toFixed(2)}% of ${formatCount(frame_count, "frame")}`;

/**
 * Returns the plot, and a caption for the sample nearest to the pointer, or else the newest.
 * @param {{samples: Sample[], gaps: Period[], outages: Period[], intervalMs: number, windowMs: number, endMs: number}} data
 */
export function createPlot({ samples, gaps, outages, intervalMs, windowMs, endMs }) {
  /** @type {(time: number) => number} */
  const computeX = (time) => Math.max(LEFT, RIGHT - ((RIGHT - LEFT) * Math.max(0, endMs - time)) / windowMs);
  const times = samples.map((sample) => Date.parse(sample.time));
  const segments = samples.map((sample, index) => {
    const point = `${computeX(times[index])},${computeY(sample.on_time_percent)}`;
    return times[index] - times[index - 1] <= intervalMs ? `L${point}` : `M${point}h0`;
  });
  const shapes = [...gaps, ...outages].map((period) => {
    const [left, right] = [period.from, period.until].map((time) => computeX(Date.parse(time)));
    return createShape("rect", {
      x: left,
      y: TOP,
      width: Math.max(1, right - left),
      height: BOTTOM - TOP,
      class: outages.includes(period) ? "outage" : "",
    });
  });
  for (const percent of AXIS_PERCENTS) {
    const y = computeY(percent);
    shapes.push(
      createShape("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y, class: percent === 99 ? "target" : "" }),
      createShape("text", { x: LEFT - 5, y: y + 3, "text-anchor": "end" }, `${percent}%`),
    );
  }
  const tickMs = TICK_INTERVALS_MS.find((interval) => windowMs / interval <= MAX_TICK_COUNT) ?? windowMs;
  for (let time = endMs - (endMs % tickMs); time > endMs - windowMs; time -= tickMs) {
    const x = computeX(time);
    shapes.push(
      createShape("line", { x1: x, x2: x, y1: TOP, y2: BOTTOM + 4 }),
      createShape(
        "text",
        { x, y: BOTTOM + 15, "text-anchor": "middle", class: "tick" },
        formatClockTime(time),
      ),
    );
  }
  const marker = createShape("circle", {});
  const plot = createShape(
    "svg",
    { viewBox: `0 0 ${WIDTH} 140`, role: "img", "aria-label": "On-time share over time" },
    ...shapes,
    createShape("path", { d: segments.join("") }),
    marker,
  );
  const caption = createElement("figcaption", "secondary");
  /** @param {number} x */
  function markNearestSample(x) {
    const distances = times.map((time) => Math.abs(computeX(time) - x));
    const index = distances.lastIndexOf(Math.min(...distances));
    if (index < 0) return;
    const circle = { cx: computeX(times[index]), cy: computeY(samples[index].on_time_percent), r: 3 };
    Object.entries(circle).forEach(([name, value]) => marker.setAttribute(name, String(value)));
    caption.textContent = describeSample(samples[index]);
  }
  plot.onpointermove = plot.onpointerover = ({ clientX }) => {
    const { left, width } = plot.getBoundingClientRect();
    markNearestSample(((clientX - left) / width) * WIDTH);
  };
  markNearestSample(RIGHT);
  return [plot, caption];
}
