// Each node's health, and the on-time share per site.

import { getJson } from "../api.js";
import { createBadge, createElement, createPanel, createRow, createTable } from "../dom.js";
import { createPlot } from "../plot.js";
import { store, subscribeTo } from "../store.js";

/**
 * @typedef {object} NodeStatus
 * @property {string} name
 * @property {string} role
 * @property {string} site
 * @property {string | null} api_address
 * @property {string} health
 * @property {boolean} leader
 * @property {number | null} applied_version
 * @property {number | null} version_lag
 * @property {{headset_count: number, listener_count: number, sent_datagrams_per_s: number, requests_per_s: number} | null} load
 */
/** @typedef {{node: string, has_majority: boolean, nodes: NodeStatus[]}} ClusterStatus */

const QUALITY_POLL_MS = 5000;
/** @type {Record<string, number>} */
const WINDOWS_S = { "Last 10 minutes": 600, "Last hour": 3600, "Last 12 hours": 43_200 };
/** @type {Record<string, string>} */
const HEALTH_KINDS = { healthy: "success", unreachable: "danger" };

/**
 * @param {string} role
 * @param {string} heading
 * @param {Record<string, keyof NonNullable<NodeStatus["load"]>>} loadColumns Field names by heading.
 */
function createNodeTable(role, heading, loadColumns) {
  const nodes = store.status?.nodes.filter((node) => node.role === role) ?? [];
  const rows = nodes.map(({ name, leader, site, health, applied_version, version_lag, load }) => [
    leader ? `${name} (leader)` : name,
    site,
    createBadge(health, HEALTH_KINDS[health] ?? "warning"),
    ...[applied_version, version_lag, ...Object.values(loadColumns).map((field) => load?.[field])].map(
      (value) => value?.toLocaleString([], { maximumFractionDigits: 0 }),
    ),
  ]);
  const headings = [heading, "Site", "Health", "Version", "Version lag", ...Object.keys(loadColumns)];
  return createTable(headings, rows, `There is no ${heading.toLowerCase()}.`);
}

/** @param {AbortSignal} signal */
export function createClusterPage(signal) {
  const nodes = createElement("div", "stack nodes");
  const plots = createElement("div", "plots");
  const windowSelect = createElement(
    "select",
    { ariaLabel: "Period", onchange: loadQuality },
    ...Object.keys(WINDOWS_S).map((name) => new Option(name)),
  );

  function renderNodes() {
    if (!store.status) return;
    nodes.replaceChildren(
      createElement("p", "secondary", `As ${store.status.node} sees them.`),
      createNodeTable("control", "Control node", { "Requests/s": "requests_per_s" }),
      createNodeTable("relay", "Relay", {
        Listeners: "listener_count",
        Headsets: "headset_count",
        "Datagrams/s": "sent_datagrams_per_s",
      }),
    );
  }

  async function loadQuality() {
    const windowS = WINDOWS_S[windowSelect.value];
    /** @type {{interval_s: number, sites: {site: string, samples: import("../plot.js").Sample[]}[]} | null} */
    const quality = await getJson("/v1/quality", { window_s: windowS }).catch(() => null);
    // The connection banner reports a failure.
    if (!quality) return;
    plots.replaceChildren(
      ...quality.sites.map(({ site, samples }) => {
        const frameCount = samples.reduce((sum, sample) => sum + sample.frame_count, 0);
        const percent =
          samples.reduce((sum, sample) => sum + sample.frame_count * sample.on_time_percent, 0) / frameCount;
        return createElement(
          "figure",
          {},
          createElement(
            "h3",
            {},
            `${site}: ${frameCount ? `${percent.toFixed(2)}% on time` : "no speech reported"}`,
          ),
          createPlot(samples, quality.interval_s * 1000, windowS * 1000, Date.now()),
        );
      }),
    );
  }

  const interval = setInterval(loadQuality, QUALITY_POLL_MS);
  signal.addEventListener("abort", () => clearInterval(interval));
  subscribeTo("status", renderNodes, signal);
  renderNodes();
  loadQuality();
  return [
    createPanel("On-time share that listeners report", createRow(windowSelect), plots),
    createPanel("Nodes", nodes),
  ];
}
