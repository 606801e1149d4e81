// Timers for emergencies and alarms. Chromium runs a hidden page's own timers only once a minute.

const TICK_INTERVAL_MS = 100;

/** @type {Set<{dueAt: number, callback: () => unknown}>} */
const timers = new Set();

function runDueTimers() {
  for (const timer of timers) {
    if (timer.dueAt > performance.now()) continue;
    timers.delete(timer);
    timer.callback();
  }
}

const worker = new Worker("/timer_worker.js");
worker.onmessage = runDueTimers;
worker.postMessage(TICK_INTERVAL_MS);
// The control node that served the page may fail before the Worker has loaded.
setInterval(runDueTimers, TICK_INTERVAL_MS);

/**
 * Returns a function that cancels the timeout.
 * @type {(callback: () => unknown, delayMs: number) => () => void}
 */
export const startTimeout = (callback, delayMs) => {
  const timer = { dueAt: performance.now() + delayMs, callback };
  timers.add(timer);
  return () => timers.delete(timer);
};

/**
 * Returns a function that cancels the interval.
 * @type {(callback: () => unknown, intervalMs: number) => () => void}
 */
export const startInterval = (callback, intervalMs) => {
  let cancelTimeout = startTimeout(runCallback, intervalMs);
  function runCallback() {
    cancelTimeout = startTimeout(runCallback, intervalMs);
    callback();
  }
  return () => cancelTimeout();
};
