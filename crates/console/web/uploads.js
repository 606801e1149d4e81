// What the previews of a roster and of a staff list share.

import { appendQuery, REQUEST_TIMEOUT_MS, sendRequest } from "./api.js";
import { createButton, createElement, createField, createRow, createTable, formatCount } from "./dom.js";
import { Cancellation, createForm } from "./forms.js";

/**
 * @typedef {object} FilePreview
 * @property {number} version
 * @property {number} row_count
 * @property {string[]} ignored_columns
 * @property {string[]} hidden_columns
 * @property {number} hidden_row_count
 * @property {number} issue_count
 * @property {{row: number, message: string, suggestion: string | null}[]} issues
 */
/**
 * @typedef {object} Upload
 * @property {string} fileName
 * @property {(path: string, query?: import("./api.js").Query) => Promise<any>} sendFile Sends the previewed bytes.
 * @property {() => void} closePreview
 */

const ROW_PAGE_SIZE = 200;

/**
 * Returns a form that previews a file, and the element that shows the preview.
 * @param {object} options
 * @param {string} options.previewPath
 * @param {HTMLElement[]} options.fields Besides the file and the worksheet.
 * @param {(values: Record<string, string>) => import("./api.js").Query} options.buildQuery
 * @param {(preview: any, upload: Upload) => HTMLElement[]} options.describePreview For a file with no issue.
 */
export function createUploadForm({ previewPath, fields, buildQuery, describePreview }) {
  const result = createElement("div", "stack");
  const accept = ".csv,.tsv,.txt,.xlsx";
  const fileField = createField("CSV or XLSX file", "file", { type: "file", required: true, accept });
  const sheetField = createField("Worksheet", "sheet", { placeholder: "If there are several", size: 15 });
  let controller = new AbortController();
  /** Also discards a preview that is in progress. */
  function discardPreview() {
    controller.abort();
    controller = new AbortController();
    result.replaceChildren();
  }
  const form = createForm([fileField, sheetField, ...fields], "Preview", async (values, data) => {
    discardPreview();
    const { signal } = controller;
    const file = /** @type {File} */ (data.get("file"));
    // Read once, so that the previewed bytes are the ones applied.
    const body = await file.arrayBuffer().catch(() => {
      throw new Error(`${file.name} has changed since you chose it. Choose it again.`);
    });
    /** @type {(path: string, query?: import("./api.js").Query, options?: RequestInit) => Promise<any>} */
    const sendFile = async (path, query, options) => {
      const url = appendQuery(path, { sheet: values.sheet, ...buildQuery(values), ...query });
      return (await sendRequest(url, { method: "POST", body, ...options })).json();
    };
    const options = { signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) };
    const preview = await sendFile(previewPath, {}, options).finally(() => {
      if (signal.aborted) throw new Cancellation();
    });
    const upload = { fileName: file.name, sendFile, closePreview: () => result.replaceChildren() };
    result.replaceChildren(
      ...(preview.issue_count ? describeIssues(preview) : describePreview(preview, upload)),
    );
  });
  form.oninput = discardPreview;
  // Otherwise a browser keeps its old copy when the same path is chosen again.
  fileField.onclick = ({ target }) => {
    if (target instanceof HTMLInputElement) target.value = "";
    discardPreview();
  };
  return [form, result];
}

/** @param {FilePreview} preview */
function describeIssues({ issue_count, issues }) {
  return [
    createElement(
      "p",
      "banner danger",
      `${formatCount(issue_count, "error")}${issues.length < issue_count ? `; the first ${issues.length} are listed` : ""}. Nothing was applied; correct the file, choose it again, and preview it.`,
    ),
    createTable(
      ["Row", "Error", "Suggestion"],
      issues.map(({ row, message, suggestion }) => [String(row), message, suggestion]),
      "",
    ),
  ];
}

/** @param {FilePreview} preview */
export const describeOmissions = ({ ignored_columns, hidden_columns, hidden_row_count }) => [
  createElement(
    "p",
    "secondary",
    ignored_columns.length > 0 && `Ignored columns: ${ignored_columns.join(", ")}`,
  ),
  createElement(
    "p",
    "banner warning",
    hidden_columns.length > 0 && `Hidden columns are ignored: ${hidden_columns.join(", ")}`,
  ),
  createElement(
    "p",
    "banner warning",
    hidden_row_count > 0 &&
      `This includes ${formatCount(hidden_row_count, "row")} that the file hides or filters out.`,
  ),
];

/**
 * @template Item
 * @param {string[]} headings
 * @param {Item[]} items
 * @param {(item: Item) => (string | HTMLElement | null)[]} createCells
 * @param {string} emptyText
 */
export function createPagedTable(headings, items, createCells, emptyText) {
  const element = createElement("div", "stack");
  /** @param {number} count */
  function renderRows(count) {
    element.replaceChildren(
      createTable(headings, items.slice(0, count).map(createCells), emptyText),
      createRow(count < items.length && createButton("Show more", () => renderRows(count + ROW_PAGE_SIZE))),
    );
  }
  renderRows(ROW_PAGE_SIZE);
  return element;
}
