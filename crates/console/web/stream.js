// Follows the board stream of one control node, and fails over to another.

import { sendRequest, server } from "./api.js";
import { applyMessage, publishUpdate, store } from "./store.js";
import { startInterval, startTimeout } from "./timers.js";

/** @typedef {import("./pages/cluster.js").ClusterStatus} ClusterStatus */

/** The stream carries a status each second. */
const STREAM_TIMEOUT_MS = 2500;
const RECONNECT_DELAY_MS = 500;
const PROBE_INTERVAL_MS = 1000;
/** Another node takes 3 s to notice the relays that it has lost, and looks better until then. */
const MIN_LIMITED_PROBE_COUNT = 4;

/** @type {Set<string>} The origins that accepted changes when they were last probed. */
const readyOrigins = new Set();
/**
 * Whether each origin answered its last probe. It lacks one that has only ever failed at once, as one
 * does whose certificate the browser does not trust.
 * @type {Map<string, boolean>}
 */
const probeResults = new Map();

/** Returns the control nodes other than the connected one, the healthy ones first. */
const listOtherControlNodes = () =>
  (store.status?.nodes ?? [])
    .filter((node) => node.api_address && node.name !== store.status?.node)
    .toSorted((left, right) => Number(right.health === "healthy") - Number(left.health === "healthy"))
    .map(({ name, health, api_address }) => ({
      name,
      health,
      origin: new URL(`https://${api_address}`).origin,
    }));

/** A node's last known health counts unless a probe contradicts it. */
export const listUsableControlNodes = () =>
  listOtherControlNodes().filter(
    ({ health, origin }) =>
      (health === "healthy" && probeResults.get(origin) !== false) || readyOrigins.has(origin),
  );

/** @param {string} origin */
async function probeNode(origin) {
  const signal = AbortSignal.timeout(STREAM_TIMEOUT_MS);
  /** @type {ClusterStatus | null} */
  const status = await sendRequest(`${origin}/v1/status`, { signal })
    .then((response) => response.json())
    .catch(() => null);
  if (status || signal.aborted || probeResults.has(origin)) probeResults.set(origin, !!status);
  if (status?.has_majority) readyOrigins.add(origin);
  else readyOrigins.delete(origin);
  return status;
}

const probeOtherNodes = () => Promise.all(listOtherControlNodes().map(({ origin }) => probeNode(origin)));

/**
 * Returns what the node of `status` lacks: a majority, and each site whose relays it does not reach.
 * @type {(status: ClusterStatus) => string[]}
 */
const listLimitations = ({ problems }) =>
  problems.flatMap(({ kind, subject }) => {
    if (kind === "site_unreachable") return `${kind} ${subject}`;
    return kind === "changes_refused" ? kind : [];
  });

/**
 * Resolves to the origin of a node that has fewer limitations and no new one. A node without a majority
 * may be the only one that receives its own site's emergencies.
 * @param {string[]} limitations
 */
function findBetterOrigin(limitations) {
  const probes = listOtherControlNodes().map(async ({ origin }) => {
    const status = await probeNode(origin);
    const remaining = status ? listLimitations(status) : limitations;
    if (remaining.length < limitations.length && remaining.every((item) => limitations.includes(item)))
      return origin;
    throw new Error(`${origin} is no better than the connected node`);
  });
  return Promise.any(probes).catch(() => null);
}

/**
 * Resolves to the origin of a control node that hears a relay of `site`, or else to the connected one.
 * During a partition, that may be a node without a majority.
 * @param {string} site
 */
export async function findSiteOrigin(site) {
  /** @type {(status: ClusterStatus | null) => boolean} */
  const hearsSite = (status) => !!status && !listLimitations(status).includes(`site_unreachable ${site}`);
  if (hearsSite(store.status)) return server.origin;
  const probes = listOtherControlNodes().map(async ({ origin }) => {
    if (hearsSite(await probeNode(origin))) return origin;
    throw new Error(`${origin} does not hear ${site}`);
  });
  return Promise.any(probes).catch(() => server.origin);
}

/**
 * Yields, for each chunk of `response`, the lines that it completes.
 * @param {Response} response
 */
export async function* readLines(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk; (chunk = (await reader?.read())?.value);) {
    const lines = chunk.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    yield lines;
  }
}

/**
 * Resolves when the stream ends, to the origin of a better node if that was the cause.
 * @param {string} origin
 */
async function readStream(origin) {
  const controller = new AbortController();
  const startWatchdog = () => startTimeout(() => controller.abort(), STREAM_TIMEOUT_MS);
  let cancelWatchdog = startWatchdog();
  let betterOrigin = /** @type {string | null} */ (null);
  let limitedProbeCount = 0;
  const cancelProbes = startInterval(async () => {
    const limitations = store.isLive && store.status ? listLimitations(store.status) : [];
    limitedProbeCount = limitations.length ? limitedProbeCount + 1 : 0;
    if (limitedProbeCount < MIN_LIMITED_PROBE_COUNT) return;
    const candidate = await findBetterOrigin(limitations);
    betterOrigin ??= candidate;
    if (candidate) controller.abort();
  }, PROBE_INTERVAL_MS);
  try {
    const response = await sendRequest(`${origin}/v1/board?alert_changes=true&gzip=true`, {
      signal: controller.signal,
    });
    server.origin = origin;
    for await (const lines of readLines(response)) {
      cancelWatchdog();
      const wasLive = store.isLive;
      lines.forEach((line) => applyMessage(JSON.parse(line)));
      if (store.isLive && !wasLive) probeOtherNodes();
      cancelWatchdog = startWatchdog();
    }
  } catch (error) {
    console.warn(`board stream from ${origin} ended:`, error);
  }
  cancelProbes();
  return betterOrigin;
}

/** Never returns. When a stream ends, it tries the other control nodes, and then the same one again. */
export async function followStream() {
  let origins = [location.origin];
  for (;;) {
    const [origin, ...untried] = origins;
    const betterOrigin = await readStream(origin);
    const others = store.isLive
      ? [betterOrigin ?? location.origin, ...listOtherControlNodes().map((node) => node.origin)]
      : untried;
    origins = [...new Set(others.filter((other) => other !== origin)), origin];
    store.isLive = false;
    readyOrigins.clear();
    publishUpdate("status");
    probeOtherNodes().then(() => store.isLive || publishUpdate("status"));
    if (!betterOrigin) await new Promise((resolve) => startTimeout(() => resolve(null), RECONNECT_DELAY_MS));
  }
}
