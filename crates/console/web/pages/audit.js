// The audit log, and the explanation of a route.

import { appendQuery, canChange, downloadFile, getJson } from "../api.js";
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
} from "../dom.js";
import { createForm, showConfirmation } from "../forms.js";
import { foldCase, store } from "../store.js";

const MAX_SUGGESTION_COUNT = 10;

/** @typedef {{version: number, time: string, actor: string, summary: string, undoable: boolean}} AuditRecord */

/** @type {(localTime: string) => string} */
const toTimestamp = (localTime) => localTime && new Date(localTime).toISOString();

/** @type {(records: AuditRecord[]) => HTMLElement} */
const createAuditTable = (records) =>
  createTable(
    ["Version", "Time", "By", "Change", ""],
    records.map(({ version, time, actor, summary, undoable }) => [
      String(version),
      createTime(time),
      actor,
      summary,
      canChange() &&
        undoable &&
        createButton(
          "Undo",
          async () =>
            (await showConfirmation(`Undo version ${version}`, summary)) && undoChange(version, summary),
          "link",
        ),
    ]),
    "No change matches.",
  );

export function createAuditPage() {
  return [createExplanationPanel(), createLogPanel()];
}

/** @type {(label: string, name: string) => HTMLElement} */
const createUserField = (label, name) => {
  const suggestions = createElement("datalist", { id: `${name}-suggestions` });
  const input = createElement("input", { name, required: true, autocomplete: "off" });
  input.setAttribute("list", suggestions.id);
  input.oninput = () => {
    const text = foldCase(input.value);
    const users = [...store.users.values()].filter((user) => user.searchText.includes(text));
    suggestions.replaceChildren(
      ...users.slice(0, MAX_SUGGESTION_COUNT).map((user) => new Option("", user.name)),
    );
  };
  return createElement("label", {}, label, input, suggestions);
};

function createExplanationPanel() {
  const result = createElement("div", "stack");
  const fields = [
    createUserField("Talker", "talker"),
    createUserField("Listener", "listener"),
    createField("At (default: now)", "at", { type: "datetime-local", step: "1" }),
  ];
  const form = createForm(fields, "Explain", async ({ talker, listener, at }) => {
    /** @type {{routed: boolean, reasons: string[], changes: AuditRecord[]}} */
    const { routed, reasons, changes } = await getJson("/v1/explain", {
      talker,
      listener,
      at: toTimestamp(at),
    });
    result.replaceChildren(
      createRow(routed ? createBadge("Routed", "success") : createBadge("Not routed", "danger")),
      ...reasons.map((reason) => createElement("p", {}, reason)),
      changes.length ? createAuditTable(changes) : "",
    );
  });
  return createPanel("Who hears whom", form, result);
}

function createLogPanel() {
  const result = createElement("div", "stack");
  /** @type {import("../api.js").Query} */
  let filters = {};

  /** @param {AuditRecord[]} loaded */
  async function loadPage(loaded) {
    const page = await getJson("/v1/changes", {
      ...filters,
      stale: true,
      newest_first: true,
      max_operation_count: 0,
      before: loaded.at(-1)?.version,
    });
    const records = [...loaded, ...page.records];
    result.replaceChildren(
      createAuditTable(records),
      createRow(page.has_more && createButton("Show older", () => loadPage(records))),
    );
  }

  const fields = [
    createField("Name or account", "search", {}),
    createField("From", "since", { type: "datetime-local" }),
    createField("Until", "until", { type: "datetime-local" }),
  ];
  const form = createForm(
    fields,
    "Search",
    ({ search, since, until }) => {
      filters = { search, since: toTimestamp(since), until: toTimestamp(until) };
      return loadPage([]);
    },
    createButton("Export CSV", () => downloadFile(appendQuery("/v1/audit.csv", filters), "audit.csv")),
  );
  loadPage([]);
  return createPanel("Audit log", form, result);
}
