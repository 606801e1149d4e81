// Each node's health, and the on-time share per site.

import { getJson } from "../api.js";
import {
  createBadge,
  createButton,
  createElement,
  createPanel,
  createRow,
  createTable,
  formatClockTime,
  formatCount,
} from "../dom.js";
import { createLineList, showDialog } from "../forms.js";
import { createPlot } from "../plot.js";
import { Poller } from "../poller.js";
import { hasOutdatedRoutes, store, subscribeTo } from "../store.js";
import { createAlertSettingsPanels } from "./alert_settings.js";

/**
 * @typedef {object} NodeStatus
 * @property {string} [room]
 * @property {string} name
 * @property {string} role
 * @property {string} site
 * @property {string | null} api_address
 * @property {string} health
 * @property {string | null} software_version
 * @property {boolean} leader
 * @property {number | null} applied_version
 * @property {number | null} version_lag
 * @property {{headset_count: number, listener_count: number, sent_datagrams_per_s: number, requests_per_s: number} | null} load
 */
/** @typedef {{kind: string, severity: string, subject: string, message: string}} Problem */
/**
 * @typedef {object} ClusterStatus
 * @property {string} node
 * @property {string | null} leader
 * @property {boolean} has_majority
 * @property {string} message
 * @property {number} lineage
 * @property {number} online_user_count
 * @property {NodeStatus[]} nodes
 * @property {Problem[]} problems
 */
/** @typedef {import("../plot.js").Period} Period */
/** @typedef {{site: string, samples: import("../plot.js").Sample[], late_periods: (Period & {on_time_percent: number})[], outages?: Period[]}} SiteQuality */
/**
 * @typedef {object} AccessPoint
 * @property {string} bssid
 * @property {string | null} place
 * @property {string} site
 * @property {number} headset_count
 * @property {number | null} on_time_percent
 * @property {number} contended_percent
 * @property {number} congested_percent
 * @property {number} loss_percent
 * @property {number | null} signal_dbm
 * @property {number} power_save_percent
 */
/** @typedef {{name: string, headset: number, site: string, device_delay_ms: number, too_slow: boolean}} SlowHeadset */
/** @typedef {{headset_count: number, too_slow_count: number, slowest: SlowHeadset[]}} SoundDevices */
/** @typedef {{interval_s: number, sites: SiteQuality[], gaps: Period[], access_points: AccessPoint[], sound_devices?: SoundDevices}} Quality */

/** Further periods are shown on request. */
const MAX_PERIOD_COUNT = 6;
/** @type {Record<string, number>} */
const WINDOWS_S = { "Last 10 minutes": 600, "Last hour": 3600, "Last 12 hours": 43_200 };
/** @type {Record<string, string>} */
const HEALTH_KINDS = { healthy: "success", unreachable: "danger", degraded: "danger", forked: "danger" };

/**
 * @param {string} role
 * @param {string} heading
 * @param {Record<string, keyof NonNullable<NodeStatus["load"]>>} loadColumns Field names by heading.
 */
function createNodeTable(role, heading, loadColumns) {
  const nodes = store.status?.nodes.filter((node) => node.role === role) ?? [];
  // A control node of an earlier release passes on no node's version.
  const reportsVersions = store.status?.nodes.some((node) => node.software_version);
  /** @type {(version: number | null, lag: number | null) => number | null} */
  const computeLag = (version, lag) =>
    version !== null && lag !== null && hasOutdatedRoutes() ? store.newestVersion - version : lag;
  const rows = nodes.map(
    ({ name, leader, site, room, health, software_version, applied_version, version_lag, load }) => [
      leader ? `${name} (leader)` : name,
      room ? `${site} (${room})` : site,
      createBadge(health, HEALTH_KINDS[health] ?? "warning"),
      ...[
        applied_version,
        computeLag(applied_version, version_lag),
        ...Object.values(loadColumns).map((field) => load?.[field]),
      ].map((value) => value?.toLocaleString([], { maximumFractionDigits: 0 })),
      software_version ??
        (health === "unreachable"
          ? ""
          : reportsVersions || name === store.status?.node
            ? "Before 0.3.0"
            : "Unknown"),
    ],
  );
  const headings = [
    heading,
    "Site",
    "Health",
    "Version",
    "Version lag",
    ...Object.keys(loadColumns),
    "Software",
  ];
  return createTable(headings, rows, `There is no ${heading.toLowerCase()}.`);
}

/** @param {ClusterStatus} status */
function createSummary({ node, nodes, problems, online_user_count }) {
  const healthyCount = nodes.filter(({ health }) => health === "healthy").length;
  const counts = `${healthyCount} of ${formatCount(nodes.length, "node")} healthy, ${formatCount(online_user_count, "user")} online`;
  return [
    createRow(
      problems.length === 0 && createBadge("No problems", "success"),
      `${counts}, as ${node} sees it.`,
    ),
    ...problems.map(({ severity, message }) =>
      createElement("p", `banner ${severity === "critical" ? "danger" : "warning"}`, message),
    ),
  ];
}

/** @type {(period: Period) => string} */
const formatPeriod = ({ from, until }) =>
  `from ${formatClockTime(Date.parse(from))} to ${formatClockTime(Date.parse(until))}`;

/**
 * @param {string} label
 * @param {string[]} periods Oldest first.
 */
function createPeriodList(label, periods) {
  if (periods.length <= MAX_PERIOD_COUNT)
    return createElement("p", "error", periods.length > 0 && `${label} ${periods.join(", ")}.`);
  const text = `${label} ${periods.length} times, first ${periods[0]}, last ${periods.at(-1)}. `;
  const showAll = () => showDialog(label, [createLineList(periods)], "Close");
  return createElement("p", "error", text, createButton("Show all", showAll, "link"));
}

/**
 * @param {SiteQuality} siteQuality
 * @param {Quality} quality
 * @param {number} windowS
 */
function createSiteFigure({ site, samples, late_periods, outages = [] }, { interval_s, gaps }, windowS) {
  const frameCount = samples.reduce((sum, sample) => sum + sample.frame_count, 0);
  const percent =
    samples.reduce((sum, sample) => sum + sample.frame_count * sample.on_time_percent, 0) / frameCount;
  /** @param {Period} period */
  function describeLatePeriod({ from, until }) {
    const [start, end] = [from, until].map((time) => Date.parse(time));
    const isTruncated = start <= Date.now() - (windowS - interval_s) * 1000;
    const hasRecovered = samples.some((sample) => Date.parse(sample.time) >= end);
    return `from ${formatClockTime(start)}${isTruncated ? " or earlier" : ""}${hasRecovered ? " to" : ", and still at"} ${formatClockTime(end)}`;
  }
  const periods = late_periods.map(
    (period) => `${describeLatePeriod(period)} (${period.on_time_percent.toFixed(2)}%)`,
  );
  const outageMs = outages.reduce((sum, { from, until }) => sum + Date.parse(until) - Date.parse(from), 0);
  const outageS = Math.ceil(outageMs / 1000);
  const duration = outageS < 120 ? `${outageS} s` : `${Math.round(outageS / 60)} min`;
  return createElement(
    "figure",
    {},
    createElement(
      "h3",
      outages.length ? "error" : "",
      `${site}: ${outages.length ? `no relay for ${duration}, otherwise ` : ""}${frameCount ? `${percent.toFixed(2)}% on time` : "no speech reported"}`,
    ),
    ...createPlot({
      samples,
      gaps,
      outages,
      intervalMs: interval_s * 1000,
      windowMs: windowS * 1000,
      endMs: Date.now(),
    }),
    createPeriodList("No relay was reachable", outages.map(formatPeriod)),
    createPeriodList("Under 99%", periods),
  );
}

/** @param {AccessPoint[]} accessPoints */
function createAccessPointTable(accessPoints) {
  const rows = accessPoints.map((point) => [
    point.place ? `${point.place} (${point.bssid})` : point.bssid,
    point.site,
    point.headset_count.toFixed(0),
    point.on_time_percent === null ? "" : `${point.on_time_percent.toFixed(2)}%`,
    `${point.contended_percent.toFixed(0)}%`,
    `${point.congested_percent.toFixed(0)}%`,
    `${point.loss_percent.toFixed(1)}%`,
    point.signal_dbm === null ? "" : `${point.signal_dbm} dBm`,
    `${point.power_save_percent.toFixed(0)}%`,
  ]);
  const figures = ["Headsets", "On time", "Contended", "Congested", "Loss", "Signal", "Power save"];
  return createTable(["Access point", "Site", ...figures], rows, "No headset has reported an access point.");
}

/** @param {SoundDevices} devices */
function createSoundDeviceList({ headset_count, too_slow_count, slowest }) {
  const rows = slowest.map((headset) => [
    headset.name,
    String(headset.headset),
    headset.site,
    `${headset.device_delay_ms} ms`,
    headset.too_slow ? "Never" : "With spare airtime",
  ]);
  const headings = ["User", "Headset", "Site", "Device delay", "Meets 60 ms"];
  const summary = `The sound devices of ${too_slow_count} of ${headset_count} headsets cannot meet 60 ms.`;
  return [
    createElement("p", "secondary", summary),
    createTable(headings, rows, "No headset has reported over 10 ms."),
  ];
}

/** @param {AbortSignal} signal */
function createQualityPanel(signal) {
  const plots = createElement("div", "plots");
  const accessPoints = createElement("div", "access-points");
  const soundDevices = createElement("div", "sound-devices");
  const gapNote = createElement("p", "secondary");
  const windowSelect = createElement(
    "select",
    { ariaLabel: "Period", onchange: () => poller.refreshData() },
    ...Object.keys(WINDOWS_S).map((name) => new Option(name)),
  );
  /** @param {Quality} quality */
  function renderQuality(quality) {
    plots.replaceChildren(
      ...quality.sites.map((site) => createSiteFigure(site, quality, WINDOWS_S[windowSelect.value])),
    );
    accessPoints.replaceChildren(createAccessPointTable(quality.access_points));
    // The page may have failed over to a node of the previous release.
    soundDevices.replaceChildren(
      ...(quality.sound_devices ? createSoundDeviceList(quality.sound_devices) : []),
    );
    const gaps = quality.gaps.map(formatPeriod).join(", ");
    gapNote.textContent = gaps && `Shaded: no record ${gaps}, when this control node was not running.`;
  }
  /** @type {Poller} */
  const poller = new Poller({
    fetchData: () => getJson("/v1/quality", { window_s: WINDOWS_S[windowSelect.value] }),
    renderData: renderQuality,
    signal,
  });
  poller.refreshData();
  return createPanel(
    "On-time share that listeners report",
    poller.notice,
    createRow(windowSelect, gapNote),
    plots,
    createElement("h3", {}, "Worst access points"),
    accessPoints,
    createElement("h3", {}, "Slowest sound devices"),
    soundDevices,
  );
}

/** @param {AbortSignal} signal */
export function createClusterPage(signal) {
  const summary = createElement("div", "notices");
  const nodes = createElement("div", "stack nodes");
  function renderStatus() {
    if (!store.status) return;
    summary.replaceChildren(...createSummary(store.status));
    nodes.replaceChildren(
      createNodeTable("control", "Control node", { "Requests/s": "requests_per_s" }),
      createNodeTable("relay", "Relay", {
        Listeners: "listener_count",
        Headsets: "headset_count",
        "Datagrams/s": "sent_datagrams_per_s",
      }),
      createNodeTable("recorder", "Recorder", {}),
      createNodeTable("bridge", "Bridge", { "Calls and radios": "headset_count" }),
    );
  }
  subscribeTo("status", renderStatus, signal);
  renderStatus();
  return [
    createPanel("Summary", summary),
    createQualityPanel(signal),
    createPanel("Nodes", nodes),
    ...createAlertSettingsPanels(signal),
  ];
}
