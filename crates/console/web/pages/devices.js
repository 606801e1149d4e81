// Pooled devices and personal headsets: who holds each, and which need attention.

import { canChange, canChangeSite, getJson, postJson } from "../api.js";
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
  formatTime,
  setText,
} from "../dom.js";
import { showConfirmation, showDialog, showSecret } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { enrolPhone } from "../page_link.js";
import { releaseLayout } from "../pointer.js";
import { Poller } from "../poller.js";
import { canChangeEntity, compareNames, store } from "../store.js";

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
 * @property {string[]} attention
 * @property {boolean} isPersonal Set by this page. `label` is then a user's name.
 * @property {number} version
 */

const PAGE_SIZE = 100;
/** @type {Record<string, [string, string]>} The text and the style of each cause for attention. */
const PROBLEMS = {
  offline_with_holder: ["Offline with a holder", "danger"],
  locked: ["Locked", "danger"],
  microphone_lost: ["No microphone", "danger"],
  earpiece_lost: ["No earpiece", "danger"],
  low_battery: ["Low battery", "warning"],
  poor_link: ["Poor link", "warning"],
  not_enrolled: ["Not enrolled", "warning"],
  missing: ["Missing for 7 days", "warning"],
  outdated_software: ["Old software", "warning"],
};

/**
 * @param {string} label
 * @param {string | null} holder
 * @param {number} version That of the row, so that a newer sign-in is a conflict.
 */
function showAssignmentDialog(label, holder, version) {
  const users = [...store.users.values()].filter(canChangeEntity).toSorted(compareNames);
  const field = createField("Name or employee number", "user");
  field.lastElementChild?.setAttribute("list", "assignable-users");
  const fields = [
    createElement("p", {}, `The device gets this person's channels, with no badge.`),
    holder && createElement("p", "banner warning", `This signs out ${holder}.`),
    field,
    createElement("datalist", { id: "assignable-users" }, ...users.map(({ name }) => new Option(name))),
  ];
  return showDialog(`Assign ${label}`, fields, "Assign", ({ user }) =>
    submitChange(
      { summary: `Assign ${label} to ${user}`, isPermanent: true },
      [{ op: "sign_in", device: label, user }],
      version,
    ),
  );
}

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
    enrolled && createButton("Assign", () => showAssignmentDialog(label, holder, getVersion())),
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
    !enrolled && createButton("QR code", () => enrolPhone(label)),
    createConfirmedButton("Remove", permanence, (summary, version) =>
      submitChange({ summary, isPermanent: true }, [{ op: "remove_user", user: label }], version),
    ),
  );
}

/** @param {Device} device */
function createLastSeenCell({ enrolled, online, last_seen, last_site }) {
  return createRow(
    online ? createBadge("Online", "success") : last_seen ? createTime(last_seen) : enrolled && "Never",
    last_site && `at ${last_site}`,
  );
}

function showNewDeviceDialog() {
  showDialog("Add device", [createField("Label", "label"), createSiteField()], "Save", ({ label, site }) =>
    submitAddition({ summary: `Add device ${label}` }, [{ op: "add_device", label, site }]),
  );
}

function showRackDialog() {
  const fields = [
    createElement(
      "p",
      {},
      "One token enrols each device under its own label, and replaces no enrolled device.",
    ),
    createField("Number of devices", "count", { required: true, type: "number", min: "1" }),
    createField("Valid for (hours)", "hours", { required: true, type: "number", min: "1", value: "24" }),
    createSiteField(),
  ];
  showDialog("Enrol a rack", fields, "Create token", async ({ count, hours, site }) => {
    const body = { count: Number(count), lifetime_s: Number(hours) * 3600, site };
    const { token, expires_at } = await postJson("/v1/enrolment-tokens/rack", body);
    showSecret(
      "Rack token",
      `Put this line in /etc/quayvox/headset.env on each device, and start it before ${formatTime(expires_at)}.`,
      `QUAYVOX_ENROLMENT_TOKEN=${token}`,
    );
  });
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
  const [attention, personal] = [0, 1].map(() =>
    createElement("input", { type: "checkbox", onchange: () => showPage(0) }),
  );
  const summary = createElement("span", "secondary");
  const table = new LiveTable(
    ["Label", "Site", "Holder", "Last seen", "Battery", "Software", "Attention", ""],
    (/** @type {Device} */ device) => device.id,
    (device) => [
      device.label,
      device.site,
      device.holder ?? createElement("span", "secondary", device.isPersonal ? "Personal" : "No holder"),
      createLastSeenCell(device),
      device.battery_percent !== null && `${device.battery_percent}%`,
      device.software_version,
      createRow(
        ...device.attention.map((problem) => createBadge(...(PROBLEMS[problem] ?? [problem, "warning"]))),
      ),
      !device.isPersonal && canChangeSite(device.site ?? "") && createActions(device, () => version),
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
    const problemCount = devices.filter((device) => device.attention.length).length;
    setText(summary, `${formatCount(devices.length, "device")}, ${heldCount} held, ${problemCount} to check`);
    // These two fields change with each poll, which would rebuild the row's buttons.
    table.renderItems(
      devices
        .slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE)
        .map((device) => ({ ...device, version: 0, last_seen: device.online ? null : device.last_seen })),
    );
  }
  async function fetchData() {
    const query = { search: search.value, attention: attention.checked, personal: personal.checked };
    /** @type {Device[]} */
    const devices = await getJson("/v1/devices", { ...query, stale: true });
    return devices.map((device) => ({ ...device, isPersonal: query.personal }));
  }
  const poller = new Poller({ fetchData, renderData, signal });
  search.oninput = () => showPage(0);
  poller.refreshData();
  const addButton = canChange() && createButton("Add device", showNewDeviceDialog, "primary");
  const rackButton = canChange() && createButton("Enrol a rack", showRackDialog);
  const filters = [
    createElement("label", {}, attention, "Needs attention"),
    createElement("label", {}, personal, "Personal headsets"),
  ];
  const toolbar = createRow(search, ...filters, addButton, rackButton, summary, pager);
  return [createPanel("Devices", toolbar, poller.notice, table.element)];
}
