// The Cluster page's panels of escalation timeouts and webhooks.

import { getJson, postJson, session } from "../api.js";
import { submitAddition } from "../changes.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  formatCount,
} from "../dom.js";
import { showDialog, showMessage, showSecret } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { Poller } from "../poller.js";

/** @typedef {{site: string, timeout_s: number}} EscalationTimeout */
/** @typedef {{id: string, url: string, pending_count: number, error: string | null}} Webhook */

/** @type {(path: string, table: LiveTable<any>, signal: AbortSignal) => Poller} */
const pollIntoTable = (path, table, signal) => {
  const poller = new Poller({
    fetchData: () => getJson(path),
    renderData: (items) => table.renderItems(items),
    signal,
  });
  poller.refreshData();
  return poller;
};

/** @param {EscalationTimeout} timeout */
function showTimeoutDialog({ site, timeout_s }) {
  const properties = { required: true, type: "number", min: "1", max: "600", value: String(timeout_s) };
  const field = createField("Seconds", "seconds", properties);
  return showDialog(`Escalation at ${site}`, [field], "Save", ({ seconds }) =>
    submitAddition({ summary: `Escalate after ${seconds} s at ${site}`, isPermanent: true }, [
      { op: "set_escalation_timeout", site, timeout_s: Number(seconds) },
    ]),
  );
}

/** @param {AbortSignal} signal */
function createEscalationPanel(signal) {
  /** @param {EscalationTimeout} timeout */
  const createCells = (timeout) => [
    timeout.site,
    `${timeout.timeout_s} s`,
    session.role === "admin" &&
      createButton("Edit", () => showTimeoutDialog(timeout).then(() => poller.refreshData())),
  ];
  const table = new LiveTable(["Site", "Escalates after", ""], ({ site }) => site, createCells, "None.");
  const poller = pollIntoTable("/v1/alerts/escalation-timeouts", table, signal);
  const text = "An emergency that no one acknowledges in this time goes to the dispatchers of all sites.";
  return createPanel("Escalation", poller.notice, createElement("p", "secondary", text), table.element);
}

/** @param {Webhook} webhook */
async function testWebhook({ id, url }) {
  const { node, error } = await postJson("/v1/webhooks/test", { name: id });
  showMessage(`Test of ${url}`, error ? `From ${node}: ${error}.` : `The receiver accepted it from ${node}.`);
}

function showWebhookDialog() {
  const field = createField("URL", "url", { required: true, type: "url", autocomplete: "off" });
  return showDialog("Add webhook", [field], "Save", async ({ url }) => {
    const { secret } = await postJson("/v1/webhooks", { url });
    showSecret("Signing secret", "Copy it to the receiver now; it cannot be shown again.", secret);
  });
}

/** @param {Webhook} webhook */
const showRemovalDialog = ({ id, url }) =>
  showDialog(
    `Remove webhook ${url}`,
    [createElement("p", {}, "It gets no further events, not even the undelivered ones.")],
    "Confirm",
    () => postJson("/v1/webhooks/remove", { name: id }),
  );

/** @param {AbortSignal} signal */
function createWebhookPanel(signal) {
  const refreshData = () => poller.refreshData();
  /** @param {Webhook} webhook */
  const createCells = (webhook) => [
    webhook.url,
    webhook.error
      ? createRow(
          createBadge("failing", "danger"),
          `${formatCount(webhook.pending_count, "event")}: ${webhook.error}`,
        )
      : `${formatCount(webhook.pending_count, "event")} pending`,
    createRow(
      createButton("Test", () => testWebhook(webhook)),
      createButton("Remove", () => showRemovalDialog(webhook).then(refreshData), "danger"),
    ),
  ];
  const table = new LiveTable(["URL", "Delivery", ""], ({ id }) => id, createCells, "None.");
  /** @type {Poller} */
  const poller = pollIntoTable("/v1/webhooks", table, signal);
  const button = createButton("Add webhook", () => showWebhookDialog().then(refreshData), "primary");
  return createPanel("Webhooks", poller.notice, table.element, createRow(button));
}

/** @type {(signal: AbortSignal) => HTMLElement[]} */
export const createAlertSettingsPanels = (signal) => [
  createEscalationPanel(signal),
  ...(session.role === "admin" ? [createWebhookPanel(signal)] : []),
];
