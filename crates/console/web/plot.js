// The on-time share over time. The axis is logarithmic in the late share, which separates 99% from 99.9%.

import { formatClockTime } from "./dom.js";

/** @typedef {{time: string, frame_count: number, on_time_percent: number}} Sample */

const [LEFT, RIGHT, TOP, BOTTOM] = [50, 396, 14, 120];
const AXIS_PERCENTS = [0, 90, 99, 99.9, 99.99];

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => SVGElement} */
const createShape = (tag, attributes, ...children) => {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.append(...children);
  return shape;
};

/** @type {(percent: number) => number} */
const computeY = (percent) =>
  BOTTOM - (BOTTOM - TOP) * Math.min(-Math.log10(1 - percent / 100) / (AXIS_PERCENTS.length - 1), 1);

/** @type {(samples: Sample[], intervalMs: number, windowMs: number, endMs: number) => SVGElement} */
export const createPlot = (samples, intervalMs, windowMs, endMs) => {
  const times = samples.map((sample) => Date.parse(sample.time));
  const segments = samples.map((sample, index) => {
    const point = `${Math.max(LEFT, RIGHT - ((RIGHT - LEFT) * (endMs - times[index])) / windowMs)},${computeY(sample.on_time_percent)}`;
    return times[index] - times[index - 1] <= intervalMs ? `L${point}` : `M${point}h0`;
  });
  const axis = AXIS_PERCENTS.flatMap((percent) => {
    const y = computeY(percent);
    return [
      createShape("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y }),
      createShape("text", { x: LEFT - 5, y: y + 3, "text-anchor": "end" }, `${percent}%`),
    ];
  });
  /** @type {(x: number, anchor: string, time: number) => SVGElement} */
  const createTimeLabel = (x, anchor, time) =>
    createShape("text", { x, y: BOTTOM + 15, "text-anchor": anchor }, formatClockTime(time));
  return createShape(
    "svg",
    { viewBox: "0 0 400 140", role: "img", "aria-label": "On-time share over time" },
    ...axis,
    createTimeLabel(LEFT, "start", endMs - windowMs),
    createTimeLabel(RIGHT, "end", endMs),
    createShape("path", { d: segments.join("") }),
  );
};
