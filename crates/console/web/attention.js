// What needs a dispatcher, on every page. It has a pane of its own, so a new item moves nothing else.

import { createEmergencyRow, groupEmergencies, MAX_UNGROUPED_COUNT } from "./alert_groups.js";
import { listEmergencies } from "./alerts.js";
import { describeRisk, dismissCrew, listMembersAtRisk } from "./board/risk.js";
import { createBadge, createButton, createElement, createRow, formatShortTime, formatCount } from "./dom.js";
import { getEvacuationTitle } from "./evacuation/roll_call_stream.js";
import { dialogEvents } from "./forms.js";
import { createValueRow, LiveList } from "./live_list.js";
import { showOnBoard } from "./pages/board.js";
import { showEvacuationPage } from "./pages/evacuation.js";
import { describeScheduleProblem } from "./schedules.js";
import { countOnlineMembers, store, subscribeTo } from "./store.js";

/** Of cluster problems, and of schedules. One more row counts the rest. */
const MAX_LINK_COUNT = 2;
const MAX_MEMBER_COUNT = 3;
/** The connection banner, or the schedule's own row, shows these. */
const OMITTED_PROBLEMS = new Set(["changes_refused", "site_unreachable", "schedule_suspended"]);

/** @typedef {import("./store.js").User} User */
/** @typedef {import("./alert_groups.js").EmergencyRow} EmergencyRow */
/** @typedef {{key: string, tone: string, text: string, href?: string, channelName?: string, lines?: string[], lostChannelId?: number, site?: string}} Notice */

/** @type {(user: User) => number} */
const getFaultTime = (user) => store.faultTimes.get(user.id) ?? 0;

/** @type {(user: User) => boolean} */
const hasOnlyPoorLink = (user) => describeRisk(user) === "poor link";

/**
 * Orders lost members before poor links, and then the most recent first.
 * @type {(left: User, right: User) => number}
 */
const compareUrgency = (left, right) =>
  Number(hasOnlyPoorLink(left)) - Number(hasOnlyPoorLink(right)) || getFaultTime(right) - getFaultTime(left);

/** @returns {Notice[]} */
function listCrewNotices() {
  const crews = store.sortedChannels.flatMap((channel) => {
    const users = listMembersAtRisk(channel).sort(compareUrgency);
    return users.length ? { channel, users } : [];
  });
  crews.sort((left, right) => compareUrgency(left.users[0], right.users[0]));
  return crews.map(({ channel, users }) => {
    const lines = users.slice(0, MAX_MEMBER_COUNT).map((user) => {
      const time = getFaultTime(user);
      return `${user.name}: ${describeRisk(user)}${time ? ` since ${formatShortTime(time)}` : ""}`;
    });
    if (users.length > lines.length) lines.push(`${users.length - lines.length} more on the board`);
    const tone = hasOnlyPoorLink(users[0]) ? "warning" : "danger";
    return {
      key: `crew ${channel.id}`,
      tone,
      channelName: channel.name,
      text: `${channel.name} is at risk`,
      lines,
      lostChannelId: countOnlineMembers(channel) === 0 ? channel.id : undefined,
    };
  });
}

/** @returns {Notice[]} */
const listEvacuationNotices = () =>
  store.evacuations.map((evacuation) => ({
    key: `evacuation ${evacuation.id}`,
    tone: evacuation.drill ? "warning" : "danger",
    text: getEvacuationTitle(evacuation),
    lines: [`Started by ${evacuation.started_by} at ${formatShortTime(Date.parse(evacuation.started_at))}`],
    site: evacuation.site,
  }));

/** @returns {Notice[]} */
const listScheduleNotices = () =>
  store.schedules.toReversed().flatMap((schedule) => {
    const text = describeScheduleProblem(schedule);
    const tone = schedule.state === "failed" ? "danger" : "warning";
    return text ? { key: `schedule ${schedule.id}`, tone, text, href: "#rosters" } : [];
  });

/** @returns {Notice[]} */
const listClusterNotices = () =>
  (store.status?.problems ?? [])
    .filter(({ kind }) => !OMITTED_PROBLEMS.has(kind))
    .map(({ kind, subject, severity, message }) => ({
      key: `${kind} ${subject}`,
      tone: severity === "critical" ? "danger" : "warning",
      text: message,
      href: "#cluster",
    }));

/** @type {(notices: Notice[], noun: string) => Notice[]} */
const truncateNotices = (notices, noun) => {
  const omitted = notices.slice(MAX_LINK_COUNT);
  const summary = { ...omitted[0], key: noun, text: formatCount(omitted.length, `more ${noun}`) };
  return omitted.length ? [...notices.slice(0, MAX_LINK_COUNT), summary] : notices;
};

/** @type {(notice: Notice, row: HTMLElement) => import("./dom.js").Child[]} */
const createNoticeContent = (
  { tone, text, href, channelName = "", lines = [], lostChannelId = 0, site },
  row,
) => {
  const showSubject = () => (site ? showEvacuationPage(site) : showOnBoard(channelName));
  const lostChannel = store.channels.get(lostChannelId);
  row.className = `banner ${tone}`;
  return [
    href ? createElement("a", { href }, text) : createButton(text, showSubject, "link"),
    ...lines.map((line) => createElement("p", {}, line)),
    lostChannel &&
      createRow(
        "Nobody is online.",
        createButton("Dismiss", () => dismissCrew([...lostChannel.members]), "link"),
      ),
  ];
};

/**
 * A modal dialog covers the pane and makes it inert, so the topmost one repeats the open emergencies.
 * @param {AbortSignal} signal
 */
function showEmergenciesInDialogs(signal) {
  /** @type {LiveList<EmergencyRow>} */
  const list = new LiveList(createElement("div", "alerts"), {
    getKey: (item) => item.key,
    createRow: createEmergencyRow,
  });
  function renderEmergencies() {
    const dialog = document.querySelector("dialog[open]:last-of-type");
    if (dialog && list.element.parentElement !== dialog) dialog.prepend(list.element);
    list.renderItems(dialog ? groupEmergencies(listEmergencies()).filter(({ isOpen }) => isOpen) : []);
  }
  dialogEvents.addEventListener("change", renderEmergencies, { signal });
  subscribeTo("alerts", renderEmergencies, signal);
  // The age of a position grows.
  subscribeTo("status", renderEmergencies, signal);
}

/**
 * @param {HTMLElement} connectionBanner
 * @param {AbortSignal} signal
 */
export function createAttentionPane(connectionBanner, signal) {
  /** @type {LiveList<Notice | EmergencyRow>} */
  const list = new LiveList(createElement("div", "alerts"), {
    getKey: (item) => item.key,
    createRow: (item) =>
      "isOpen" in item
        ? createEmergencyRow(item)
        : /** @type {any} */ (createValueRow(createElement("div", {}), createNoticeContent)),
    isUrgent: (item) => ("isOpen" in item ? item.isOpen : !!item.site),
  });
  // The counts stay in view when the rows overflow the pane.
  const heading = createValueRow(createElement("div", "pane-heading"), (/** @type {string[][]} */ badges) => [
    createElement("h2", {}, "Needs attention"),
    createRow(...badges.map(([text, tone]) => createBadge(text, tone))),
  ]);
  const pane = createElement(
    "section",
    { className: "attention", ariaLabel: "Needs attention" },
    heading.element,
    connectionBanner,
    list.element,
  );
  let openCount = 0;
  function renderNotices() {
    const [crews, schedules, problems] = [listCrewNotices(), listScheduleNotices(), listClusterNotices()];
    const links = [
      ...truncateNotices(schedules, "roster problem"),
      ...truncateNotices(problems, "cluster problem"),
    ];
    const emergencies = listEmergencies();
    const open = emergencies.filter(({ isOpen }) => isOpen);
    const rows = groupEmergencies(emergencies);
    const evacuations = listEvacuationNotices();
    list.renderItems([
      ...rows.filter(({ isOpen }) => isOpen),
      ...evacuations,
      ...crews.slice(0, MAX_LINK_COUNT),
      ...links,
      ...crews.slice(MAX_LINK_COUNT),
      ...rows.filter(({ isOpen }) => !isOpen),
    ]);
    // In a mass emergency, each new one would interrupt the dispatcher's scrolling.
    if (open.length > openCount && openCount <= MAX_UNGROUPED_COUNT) pane.scrollTo(0, 0);
    openCount = open.length;
    document.body.classList.toggle("emergency", openCount > 0);
    const groups = {
      alert: open.map(() => ({ tone: "danger" })),
      evacuation: evacuations,
      crew: crews,
      roster: schedules,
      problem: problems,
    };
    const badges = Object.entries(groups)
      .filter(([, items]) => items.length > 0)
      .map(([noun, items]) => [formatCount(items.length, noun), items[0].tone]);
    const isClear = badges.length === 0 && store.isLive && connectionBanner.hidden;
    heading.renderItem(isClear ? [["Nothing at present", "success"]] : badges);
  }
  // The status comes once a second, which also picks up changes of presence and routes.
  subscribeTo("status", renderNotices, signal);
  subscribeTo("alerts", renderNotices, signal);
  subscribeTo("evacuations", renderNotices, signal);
  subscribeTo("schedules", renderNotices, signal);
  renderNotices();
  showEmergenciesInDialogs(signal);
  return pane;
}
