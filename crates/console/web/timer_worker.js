// Wakes `timers.js`. Unlike a page's timers, a Worker's keep their rate in a hidden tab.

onmessage = ({ data: intervalMs }) => setInterval(() => postMessage(null), intervalMs);
