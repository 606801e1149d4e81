// Up to 90 days of quality by site and access point, talk time, peaks and headroom.

import { appendQuery, sendRequest, session } from "../api.js";
import {
  createButton,
  createElement,
  createField,
  createHeadingRow,
  createPanel,
  createRow,
  createSelectField,
  formatCount,
  TIME_ZONE,
} from "../dom.js";
import { downloadFile } from "../downloads.js";
import { createForm, showDialog } from "../forms.js";
import { createStrip, createTimeAxis, describeTimeOfDay } from "../history/strip.js";
import { store } from "../store.js";

/** @typedef {import("../dom.js").Child} Child */
/** @typedef {import("../history/strip.js").Bar} Bar */
/** @typedef {{site: string, name: string, total: any, samples: {time: string, figures: any}[]}} Row */
/** @typedef {import("../history/strip.js").TimeRange & Record<"sites" | "access_points" | "channels" | "relays", Row[]> & Record<"access_point_count" | "channel_count", number>} History */

/** @type {Record<string, number>} */
const DAY_COUNTS = {
  "Last 7 days": 7,
  "Since yesterday": 2,
  "Last 14 days": 14,
  "Last 30 days": 30,
  "Last 90 days": 90,
};
const INITIAL_ROW_COUNT = 8;
const TIMEOUT_MS = 60_000;
/** Less headroom than this is highlighted. */
const MIN_HEADROOM_PERCENT = 25;

/** @type {(percent: number | null, digitCount?: number) => string} */
const formatPercent = (percent, digitCount = 0) =>
  percent === null ? "" : `${percent.toFixed(digitCount)}%`;

/** @type {(durationS: number) => string} */
const formatDuration = (durationS) =>
  durationS < 120
    ? `${durationS} s`
    : durationS < 7200
      ? `${Math.round(durationS / 60)} min`
      : `${(durationS / 3600).toFixed(1)} h`;

/** @type {(time: string) => string} */
const formatDayAndTime = (time) =>
  new Date(time).toLocaleString([], {
    weekday: "short",
    day: "numeric",
    month: "short",
    hour: "2-digit",
    minute: "2-digit",
    hourCycle: "h23",
  });

/** @type {(text: Child, isBad: boolean, ...details: (string | false)[]) => HTMLElement} */
const createCell = (text, isBad, ...details) =>
  createElement(
    "div",
    {},
    createElement("p", isBad ? "error" : "", text),
    ...details.map((detail) => detail && createElement("p", "secondary", detail)),
  );

/** @type {(history: History, row: Row) => HTMLElement} */
const createBadHoursCell = (history, { total, samples }) =>
  createCell(
    String(total.bad_hour_count),
    total.bad_hour_count > 0,
    !!total.first_bad_hour && `first ${formatDayAndTime(total.first_bad_hour)}`,
    describeTimeOfDay(history, samples),
  );

/** @type {(percent: number | null, detail: string) => HTMLElement} */
const createHeadroomCell = (percent, detail) =>
  createCell(
    percent === null ? "Unknown" : formatPercent(percent),
    (percent ?? 100) < MIN_HEADROOM_PERCENT,
    detail,
  );

/**
 * A bad interval differs in height too, for those who do not see the colour.
 * @type {(figures: any, detail: string) => Bar}
 */
const createQualityBar = ({ on_time_percent: percent, bad_hour_count }, detail) => ({
  share: bad_hour_count ? 1 : 0.35,
  kind: bad_hour_count ? "danger" : percent === null ? "idle" : "success",
  text: `${percent === null ? "no speech" : `${formatPercent(percent, 2)} on time`}, ${detail}`,
});

/** @type {(rows: Row[], field: string) => number} */
const findMaximum = (rows, field) =>
  Math.max(1, ...rows.map(({ samples }) => Math.max(0, ...samples.map(({ figures }) => figures[field]))));

/**
 * @typedef {object} TableDefinition
 * @property {string} title
 * @property {string} table The name of its CSV export.
 * @property {string} note
 * @property {Row[]} rows
 * @property {Record<string, (row: Row) => Child>} columns By heading.
 * @property {(figures: any) => Bar} describeSample
 */

/** @type {(history: History) => TableDefinition[]} */
function defineTables(history) {
  const { sites, access_points, channels, relays } = history;
  const [maxUserCount, maxTalkS] = [findMaximum(sites, "peak_user_count"), findMaximum(channels, "talk_s")];
  /** @type {(listed: Row[], count: number) => string} */
  const describeOmissions = (listed, count) =>
    count > listed.length
      ? ` ${listed.length} of ${count.toLocaleString()} are listed; search for others.`
      : "";
  return [
    {
      title: "Quality by site",
      table: "sites",
      note: "An hour is bad under 99% on time. An outage counts as lost speech. Shaded hours have no record.",
      rows: sites.toSorted((left, right) => right.total.bad_hour_count - left.total.bad_hour_count),
      columns: {
        "On time": ({ total }) =>
          createCell(
            formatPercent(total.on_time_percent, 2),
            (total.on_time_percent ?? 100) < 99,
            total.outage_count > 0 &&
              `${formatCount(total.outage_count, "outage")}, ${formatDuration(total.outage_s)}`,
          ),
        "Bad hours": (row) => createBadHoursCell(history, row),
      },
      describeSample: (figures) =>
        createQualityBar(figures, `${formatDuration(figures.outage_s)} with no relay`),
    },
    {
      title: "Quality by access point",
      table: "access-points",
      note: `The worst first. An hour is bad under 99% on time, dropouts included, or over 10% loss.${describeOmissions(access_points, history.access_point_count)}`,
      rows: access_points,
      columns: {
        "On time": ({ total }) =>
          createCell(
            formatPercent(total.on_time_percent, 2),
            (total.on_time_percent ?? 100) < 99,
            `${formatPercent(total.loss_percent, 1)} loss`,
            total.dropout_count > 0 && formatCount(total.dropout_count, "dropout"),
          ),
        "Bad hours": (row) => createBadHoursCell(history, row),
      },
      describeSample: (figures) =>
        createQualityBar(
          figures,
          `${formatPercent(figures.loss_percent, 1)} loss, ${formatCount(figures.dropout_count, "dropout")}`,
        ),
    },
    {
      title: "Peak by site",
      table: "sites",
      note: "The most users who were online at once.",
      rows: sites,
      columns: {
        Talking: ({ total }) => total.peak_talker_count.toLocaleString(),
        Online: ({ total }) =>
          createCell(
            total.peak_user_count.toLocaleString(),
            false,
            !!total.peak_time && formatDayAndTime(total.peak_time),
          ),
      },
      describeSample: ({ peak_user_count: count }) => ({
        share: count / maxUserCount,
        kind: "accent",
        text: formatCount(count, "user"),
      }),
    },
    {
      title: "Talk time by channel",
      table: "channels",
      note: `The time in which anyone talked, the most first.${describeOmissions(channels, history.channel_count)}`,
      rows: channels,
      columns: {
        "Talk time": ({ total }) => formatDuration(total.talk_s),
        "Busiest hour": ({ total }) => `${formatPercent(total.busiest_hour_percent)} in use`,
      },
      describeSample: ({ talk_s }) => ({
        share: talk_s / maxTalkS,
        kind: "accent",
        text: formatDuration(talk_s),
      }),
    },
    {
      title: "Headroom of relays",
      table: "relays",
      note: "The bars show listeners as a share of capacity. A relay also needs the capacity for a failed partner's listeners.",
      rows: relays.toSorted(
        (left, right) => (left.total.headroom_percent ?? 100) - (right.total.headroom_percent ?? 100),
      ),
      columns: {
        Down: ({ total }) =>
          createCell(
            total.unreachable_s ? formatDuration(total.unreachable_s) : "Never",
            total.unreachable_s > 0,
          ),
        Headroom: ({ total }) =>
          createHeadroomCell(
            total.headroom_percent,
            total.overloaded_s
              ? `overloaded for ${formatDuration(total.overloaded_s)}`
              : `at ${formatCount(total.peak_listener_count, "listener")}`,
          ),
      },
      describeSample: ({ headroom_percent: percent, peak_listener_count: count }) =>
        createLoadBar(percent, formatCount(count, "listener")),
    },
    {
      title: "Headroom of access points",
      table: "access-points",
      note: "The bars show the time with a queue or collisions. Each site's fullest access point is included.",
      rows: access_points.toSorted(
        (left, right) => left.total.headroom_percent - right.total.headroom_percent,
      ),
      columns: {
        "Most headsets": ({ total }) => total.peak_headset_count.toLocaleString(),
        Headroom: ({ total }) => createHeadroomCell(total.headroom_percent, "in its busiest hour"),
      },
      describeSample: ({ headroom_percent: percent, peak_headset_count: count }) =>
        createLoadBar(percent, formatCount(count, "headset")),
    },
  ];
}

/** @type {(headroomPercent: number | null, text: string) => Bar} */
const createLoadBar = (headroomPercent, text) => ({
  share: 1 - (headroomPercent ?? 100) / 100,
  kind: (headroomPercent ?? 100) < MIN_HEADROOM_PERCENT ? "danger" : "accent",
  text: `${text}, ${formatPercent(headroomPercent) || "unknown"} headroom`,
});

/**
 * @param {History} history
 * @param {TableDefinition} definition
 * @param {import("../api.js").Query} query
 */
function createTablePanel(history, { title, table, note, rows, columns, describeSample }, query) {
  const heading = createHeadingRow(["Name", "", ...Object.keys(columns)]);
  heading.querySelector("th:nth-child(2)")?.append(createTimeAxis(history));
  const body = rows.map((row) => {
    const cells = [
      createCell(row.name, false, row.site !== row.name && row.site),
      createStrip(history, row.samples, describeSample, `${title} over time: ${row.name}`),
      ...Object.values(columns).map((createContent) => createContent(row)),
    ];
    return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  });
  const hiddenRows = body.slice(INITIAL_ROW_COUNT);
  hiddenRows.forEach((row) => (row.hidden = true));
  const moreButton = createButton(
    `Show ${hiddenRows.length} more`,
    () => {
      hiddenRows.forEach((row) => (row.hidden = false));
      moreButton.remove();
    },
    "link",
  );
  const path = appendQuery(`/v1/history/csv/${table}`, { ...query, time_zone: TIME_ZONE });
  return createPanel(
    title,
    createRow(
      createElement("span", "secondary", note),
      createButton("Export CSV", () => downloadFile(path, `${table}.csv`), "link"),
    ),
    rows.length > 0
      ? createElement(
          "div",
          "table",
          createElement("table", {}, heading, createElement("tbody", {}, ...body)),
        )
      : createElement("p", "secondary", "Nothing was recorded in this period."),
    hiddenRows.length > 0 && moreButton,
  );
}

/** @param {() => void} refresh */
function showPlaceImport(refresh) {
  const text = "The file has the columns BSSID, Name and Site. The names also apply to past hours.";
  const fields = [
    createElement("p", {}, text),
    createField("CSV or XLSX file", "file", { type: "file", required: true }),
  ];
  showDialog("Name access points", fields, "Import", async (_, data) => {
    await sendRequest("/v1/places/import", { method: "POST", body: data.get("file") });
    refresh();
  });
}

/** @param {AbortSignal} signal */
export function createHistoryPage(signal) {
  const result = createElement("div", "stack");
  const fields = [
    createSelectField("Period", "period", Object.keys(DAY_COUNTS)),
    createSelectField("Site", "site", ["All sites", ...Object.values(store.sites)]),
    createField("Access point or channel", "search", { type: "search" }),
  ];
  const importButton =
    session.role === "admin" &&
    createButton("Name access points", () => showPlaceImport(() => form.requestSubmit()));
  const form = createForm(
    fields,
    "Show",
    async (values) => {
      const from = new Date();
      from.setHours(24 * (1 - DAY_COUNTS[values.period]), 0, 0, 0);
      const site = Object.values(store.sites).find((name) => name === values.site);
      const query = { from: from.toISOString(), site, search: values.search.trim() };
      const options = { signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]) };
      result.replaceChildren();
      /** @type {History} */
      const history = await (await sendRequest(appendQuery("/v1/history", query), options)).json();
      result.replaceChildren(
        ...defineTables(history).map((table) => createTablePanel(history, table, query)),
      );
    },
    importButton,
  );
  // A form can be submitted only once it is in the document.
  queueMicrotask(() => form.requestSubmit());
  return [createPanel("Quality and usage", form), result];
}
