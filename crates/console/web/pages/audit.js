// The audit log, and the explanation of a route.

import { appendQuery, canChange, canChangeSite, getJson, session } from "../api.js";
import { undoChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  createTable,
  createTime,
  formatCount,
  formatTime,
  getUtcOffsetS,
  TIME_ZONE,
} from "../dom.js";
import { downloadFile, saveFile } from "../downloads.js";
import { createForm, createLineList, createNameField, createNameList, showDialog } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { releaseLayout } from "../pointer.js";
import { Poller } from "../poller.js";
import { canChangeEntity, store } from "../store.js";

/** @type {Record<string, number>} */
const PERIODS_DAYS = { "Last 24 hours": 1, "Last 30 days": 30, "Last year": 365 };
const HEADINGS = ["Version", "Time", "By", "Change", ""];

/**
 * @typedef {object} AuditRecord
 * @property {number} version
 * @property {number} lineage
 * @property {string} time
 * @property {boolean} time_unknown
 * @property {string} actor
 * @property {string} summary Of the operations that match the search.
 * @property {boolean} undoable
 * @property {number} operation_count
 * @property {{user?: string, channel?: string, site?: string}[]} operations
 */

/** @type {(localTime: string) => string} */
const toTimestamp = (localTime) => localTime && new Date(localTime).toISOString();

/** @param {AuditRecord} record */
async function showOperations({ version, actor, time }) {
  const { records } = await getJson("/v1/changes", { after: version - 1, before: version + 1, stale: true });
  showDialog(
    `Version ${version}, by ${actor} at ${formatTime(time)}`,
    [createLineList(records[0].descriptions)],
    "Close",
  );
}

/**
 * An undo reverts the whole version, including the operations that a search omits.
 * @param {AuditRecord} record
 */
async function confirmUndo({ version, lineage, actor, summary, operation_count }) {
  /** @type {{users: string[], descriptions: string[]}} */
  const { users, descriptions } = await getJson(`/v1/changes/${version}/undo`);
  const fields = [
    createNameList(users, `This affects ${formatCount(users.length, "user")}: `),
    createLineList(descriptions),
  ];
  const change =
    operation_count === 1 ? { summary } : { summary: `version ${version} by ${actor}`, names: users };
  if (await showDialog(`Undo version ${version}`, fields, "Confirm", () => {}))
    await undoChange({ version, lineage, ...change });
}

/**
 * Judges by the first operation. The server checks the whole undo.
 * @param {AuditRecord} record
 */
function isWithinSites({ operations: [{ user, channel, site } = {}] }) {
  if (session.sites.length === 0) return true;
  const entity = [...(user ? store.users : store.channels).values()].find(
    ({ name }) => name === (user ?? channel),
  );
  return entity ? canChangeEntity(entity) : !!(user ?? channel) || canChangeSite(site ?? "");
}

/** @param {AuditRecord} record */
const createCells = (record) => [
  String(record.version),
  createTime(record.time, record.time_unknown),
  record.actor,
  createElement(
    "div",
    {},
    `${record.summary} `,
    record.operation_count > 1 &&
      createButton(
        `Show all ${record.operation_count.toLocaleString()}`,
        () => showOperations(record),
        "link",
      ),
  ),
  canChange() &&
    record.undoable &&
    (!store.status || record.lineage === store.status.lineage) &&
    isWithinSites(record) &&
    createButton("Undo", () => confirmUndo(record), "link"),
];

/** @param {AbortSignal} signal */
export function createAuditPage(signal) {
  return [createExplanationPanel(), createLogPanel(signal), createEmergencyPanel(signal)];
}

/** @type {(label: string, name: string) => HTMLElement} */
const createUserField = (label, name) => createNameField(label, name, () => store.users.values());

function createExplanationPanel() {
  const result = createElement("div", "stack");
  const fields = [
    createUserField("Talker", "talker"),
    createUserField("Listener", "listener"),
    createField("At (default: now)", "at", { type: "datetime-local", step: "1" }),
  ];
  const form = createForm(fields, "Explain", async ({ talker, listener, at }) => {
    result.replaceChildren();
    const query = { talker, listener, at: toTimestamp(at), utc_offset_s: at && getUtcOffsetS(at) };
    /** @type {{version: number, routed: boolean, reasons: string[], changes: AuditRecord[], has_omitted_changes: boolean}} */
    const { version, routed, reasons, changes, has_omitted_changes } = await getJson("/v1/explain", query);
    const heading = `${talker} to ${listener}, at ${formatTime(at || Date.now())} (version ${version})`;
    const changeLines = changes.map(
      (change) =>
        `Version ${change.version}, ${createTime(change.time, change.time_unknown).textContent}, ${change.actor}: ${change.summary}`,
    );
    const note = has_omitted_changes
      ? "Other changes are omitted. Search the audit log by name for all."
      : "";
    const text = [heading, `Times are in ${TIME_ZONE}.`, "", ...reasons, "", ...changeLines, note].join(
      "\r\n",
    );
    result.replaceChildren(
      createRow(
        routed ? createBadge("Routed", "success") : createBadge("Not routed", "danger"),
        createElement("span", "secondary", heading),
        createButton("Export explanation", () => saveFile(new Blob([text]), "explanation.txt"), "link"),
      ),
      ...reasons.map((reason) => createElement("p", {}, reason)),
      createTable(HEADINGS, changes.map(createCells), ""),
      createElement("p", "secondary", note),
    );
  });
  return createPanel("Who hears whom", form, result);
}

/** @param {AbortSignal} signal */
function createLogPanel(signal) {
  const table = new LiveTable(HEADINGS, ({ version }) => version, createCells, "No change matches.");
  const gapList = createElement("div", "stack");
  /** Of the last search. `version` is the newest that the search has covered. */
  let results = { filters: {}, records: /** @type {AuditRecord[]} */ ([]), version: 0, lineage: 0 };

  /** @type {(query: import("../api.js").Query) => Promise<{records: AuditRecord[], has_more: boolean, gaps?: {summary: string}[]}>} */
  const fetchPage = (query) =>
    getJson("/v1/changes", { ...query, stale: true, newest_first: true, max_operation_count: 1 });

  async function fetchNewer() {
    const [version, lineage] = [store.version, store.status?.lineage ?? 0];
    const after = lineage === results.lineage ? results.version : 0;
    return { page: await fetchPage({ ...results.filters, after }), after, version, lineage };
  }

  /** @param {Awaited<ReturnType<typeof fetchNewer>>} update */
  function renderNewer({ page, after, version, lineage }) {
    const isContiguous = after > 0 && !page.has_more;
    const older = isContiguous ? results.records.filter((record) => record.version <= after) : [];
    Object.assign(results, { records: [...page.records, ...older], version, lineage });
    if (!isContiguous) olderButton.hidden = !page.has_more;
    if (after === 0) {
      gapList.replaceChildren(
        ...(page.gaps ?? []).map(({ summary }) => createElement("p", "banner warning", summary)),
      );
      releaseLayout();
    }
    table.renderItems(results.records);
  }

  const olderButton = createButton("Show older", async () => {
    const search = results;
    const page = await fetchPage({ ...search.filters, before: search.records.at(-1)?.version });
    if (search !== results) return;
    results.records.push(...page.records);
    olderButton.hidden = !page.has_more;
    releaseLayout();
    table.renderItems(results.records);
  });
  olderButton.hidden = true;

  function readFilters() {
    const { search, since, until } = /** @type {Record<string, string>} */ (
      Object.fromEntries(new FormData(form))
    );
    return {
      search: search.trim(),
      since: toTimestamp(since),
      until: toTimestamp(until && `${until}:59.999`),
    };
  }

  const poller = new Poller({ fetchData: fetchNewer, renderData: renderNewer, signal });
  const fields = [
    createField("Name or account", "search", {}),
    createField("From", "since", { type: "datetime-local" }),
    createField("Until", "until", { type: "datetime-local" }),
  ];
  function startSearch() {
    results = { filters: readFilters(), records: [], version: 0, lineage: 0 };
    return poller.refreshData();
  }
  const exportLog = () =>
    downloadFile(appendQuery("/v1/audit.csv", { ...readFilters(), time_zone: TIME_ZONE }), "audit.csv");
  /** @type {HTMLFormElement} */
  const form = createForm(fields, "Search", startSearch, createButton("Export CSV", exportLog));
  poller.refreshData();
  return createPanel("Audit log", poller.notice, form, table.element, gapList, createRow(olderButton));
}

/** @param {AbortSignal} signal */
function createEmergencyPanel(signal) {
  /** @type {LiveTable<import("../alerts.js").Alert>} */
  const table = new LiveTable(
    ["Raised", "By", "Site", "Acknowledged by", "At"],
    ({ id }) => id,
    ({ raised_at, provisional, user_name, site, acknowledged_by, acknowledged_at }) => [
      createElement("span", {}, createTime(raised_at), provisional && " or earlier"),
      user_name,
      site,
      acknowledged_by ?? createBadge("Open", "danger"),
      acknowledged_at && createTime(acknowledged_at),
    ],
    "No emergency in this period.",
  );
  const periodSelect = createElement(
    "select",
    { ariaLabel: "Period" },
    ...Object.keys(PERIODS_DAYS).map((name) => new Option(name)),
  );
  const getStart = () => new Date(Date.now() - PERIODS_DAYS[periodSelect.value] * 86_400_000).toISOString();
  const poller = new Poller({
    fetchData: () => getJson("/v1/alerts", { since: getStart() }),
    renderData: (alerts) => table.renderItems(alerts.toReversed()),
    signal,
  });
  periodSelect.onchange = () => poller.refreshData();
  poller.refreshData();
  return createPanel("Emergencies", poller.notice, createRow(periodSelect), table.element);
}
