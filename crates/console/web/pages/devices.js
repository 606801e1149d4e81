// Pooled devices, and who holds each.

import { canChange, canChangeSite, getJson } from "../api.js";
import { createSiteField, showEnrolmentToken } from "../board/editors.js";
import { submitAddition, submitChange, trackChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  createTime,
  formatCount,
  setText,
} from "../dom.js";
import { showConfirmation, showDialog } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { releaseLayout } from "../pointer.js";
import { Poller } from "../poller.js";

/**
 * @typedef {object} Device
 * @property {number} id
 * @property {string} label
 * @property {string | null} site
 * @property {boolean} enrolled
 * @property {string | null} holder
 * @property {boolean} locked
 * @property {boolean} online
 * @property {string | null} last_seen
 * @property {string | null} last_site
 * @property {number | null} battery_percent
 * @property {string | null} software_version
 * @property {number} version
 */

const PAGE_SIZE = 100;
const LOW_BATTERY_PERCENT = 20;

/**
 * @param {Device} device
 * @param {() => number} getVersion Returns the version of the rows that are shown.
 */
function createActions({ label, holder, enrolled }, getVersion) {
  /** @type {(verb: string, consequence: string, apply: (summary: string, version: number) => unknown) => HTMLElement} */
  const createConfirmedButton = (verb, consequence, apply) =>
    createButton(verb, async () => {
      const [summary, version] = [`${verb} ${label}${holder ? `, held by ${holder}` : ""}`, getVersion()];
      if (await showConfirmation(summary, consequence)) await apply(summary, version);
    });
  const permanence = "It stops working at once. This is permanent, and cannot be undone.";
  return createRow(
    holder &&
      createConfirmedButton(
        "Sign out",
        `${holder} stops hearing and being heard on it.`,
        (summary, version) =>
          submitChange({ summary, isPermanent: true }, [{ op: "sign_out", device: label }], version),
      ),
    enrolled
      ? createConfirmedButton("Revoke", `${permanence} It must be enrolled again.`, (summary, base_version) =>
          trackChange({
            summary,
            isPermanent: true,
            request: { path: "/v1/revocations", body: { user: label, base_version } },
          }),
        )
      : createButton("Enrol", () => showEnrolmentToken(`Enrol ${label}`, label)),
    createConfirmedButton("Remove", permanence, (summary, version) =>
      submitChange({ summary, isPermanent: true }, [{ op: "remove_user", user: label }], version),
    ),
  );
}

/** @param {Device} device */
function createLastSeenCell({ enrolled, online, last_seen, last_site }) {
  return createRow(
    !enrolled && createBadge("Not enrolled", "warning"),
    online ? createBadge("Online", "success") : last_seen ? createTime(last_seen) : enrolled && "Never",
    last_site && `at ${last_site}`,
  );
}

function showNewDeviceDialog() {
  showDialog("Add device", [createField("Label", "label"), createSiteField()], "Save", ({ label, site }) =>
    submitAddition({ summary: `Add device ${label}` }, [{ op: "add_device", label, site }]),
  );
}

/** @param {AbortSignal} signal */
export function createDevicePage(signal) {
  let [version, pageIndex] = [0, 0];
  const search = createElement("input", {
    type: "search",
    size: 28,
    placeholder: "Label, site, holder or number",
    ariaLabel: "Search",
  });
  const summary = createElement("span", "secondary");
  const table = new LiveTable(
    ["Label", "Site", "Holder", "Last seen", "Battery", "Software", ""],
    (/** @type {Device} */ device) => device.id,
    (device) => [
      device.label,
      device.site,
      device.holder
        ? createRow(device.holder, device.locked && createBadge("Locked", "warning"))
        : createElement("span", "secondary", "No holder"),
      createLastSeenCell(device),
      device.battery_percent !== null &&
        createBadge(
          `${device.battery_percent}%`,
          device.battery_percent < LOW_BATTERY_PERCENT ? "warning" : "",
        ),
      device.software_version,
      canChangeSite(device.site ?? "") && createActions(device, () => version),
    ],
    "No device matches.",
  );
  /** @param {number} index */
  function showPage(index) {
    pageIndex = index;
    releaseLayout();
    return poller.refreshData();
  }
  const previousButton = createButton("Previous", () => showPage(pageIndex - 1));
  const nextButton = createButton("Next", () => showPage(pageIndex + 1));
  const pageLabel = createElement("span", "secondary");
  const pager = createElement(
    "div",
    { className: "row", hidden: true },
    previousButton,
    pageLabel,
    nextButton,
  );
  /** @param {Device[]} devices */
  function renderData(devices) {
    version = devices[0]?.version ?? version;
    const heldCount = devices.filter((device) => device.holder).length;
    const pageCount = Math.max(1, Math.ceil(devices.length / PAGE_SIZE));
    pageIndex = Math.min(pageIndex, pageCount - 1);
    pager.hidden = pageCount === 1;
    [previousButton.disabled, nextButton.disabled] = [pageIndex === 0, pageIndex === pageCount - 1];
    setText(pageLabel, `Page ${pageIndex + 1} of ${pageCount}`);
    setText(summary, `${formatCount(devices.length, "device")}, ${heldCount} held`);
    // These two fields change with each poll, which would rebuild the row's buttons.
    table.renderItems(
      devices
        .slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE)
        .map((device) => ({ ...device, version: 0, last_seen: device.online ? null : device.last_seen })),
    );
  }
  const fetchData = () => getJson("/v1/devices", { search: search.value, stale: true });
  const poller = new Poller({ fetchData, renderData, signal });
  search.oninput = () => showPage(0);
  poller.refreshData();
  const addButton = canChange() && createButton("Add device", showNewDeviceDialog, "primary");
  return [
    createPanel("Pooled devices", createRow(search, addButton, summary, pager), poller.notice, table.element),
  ];
}
