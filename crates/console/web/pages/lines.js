// A bridge's telephone and radio lines, and the calls on them.

import { canChange, getJson, postJson, session } from "../api.js";
import { submitChange, trackChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createCheckbox,
  createElement,
  createField,
  createPanel,
  createRow,
  createSelectField,
} from "../dom.js";
import { createNameField, showDialog } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { Poller } from "../poller.js";
import { store } from "../store.js";

/**
 * @typedef {object} Line
 * @property {string} name
 * @property {string | null} extension
 * @property {string | null} channel
 * @property {string | null} user
 * @property {number} max_calls
 * @property {boolean} talk_key
 * @property {boolean} evacuations
 * @property {string | null} emergency_number
 * @property {{rtp_send: string | null, sound_device: string | null} | null} radio
 * @property {string | null} active_bridge
 * @property {string | null} problem
 * @property {string | null} last_dial_failure
 * @property {Call[]} calls
 */
/** @typedef {{user: string, outgoing: boolean, dialling: boolean, muted: boolean, target: string | null, bridge: string}} Call */

/**
 * @param {string} caller The name of the call's user.
 * @param {number} [base_version] That of the selection, whose slot may since have got another caller.
 */
export const dropCall = (caller, base_version) =>
  trackChange({
    summary: `Drop ${caller}`,
    isPermanent: true,
    request: { path: "/v1/lines/drop", body: { caller, base_version } },
  });

/** @param {Line | undefined} line */
function createTargetFields(line) {
  const kindField = createSelectField("Leads to", "kind", ["Channel", "Person"]);
  const select = /** @type {HTMLSelectElement} */ (kindField.querySelector("select"));
  const nameField = createNameField("Channel or person", "target", () =>
    select.value === "Person" ? store.users.values() : store.channels.values(),
  );
  select.value = line?.user ? "Person" : "Channel";
  const input = /** @type {HTMLInputElement} */ (nameField.querySelector("input"));
  input.value = line?.user ?? line?.channel ?? "";
  return line?.radio ? [nameField] : [kindField, nameField];
}

/** @param {Record<string, string>} values */
const readTarget = ({ kind, target }) => (kind === "Person" ? { user: target } : { channel: target });

/** @param {Line} line */
function showDialDialog(line) {
  const fields = [
    createField("Number", "number", { required: true, type: "tel" }),
    ...createTargetFields(line),
  ];
  return showDialog(`Dial on ${line.name}`, fields, "Dial", async (values) => {
    const body = { line: line.name, number: values.number, ...readTarget(values) };
    const { rejection } = await trackChange({
      summary: `Dial ${values.number} into ${values.target}`,
      isPermanent: true,
      request: { path: "/v1/lines/dial", body },
    });
    if (rejection) throw rejection;
  });
}

/** @param {Line} [line] Absent for a new telephone line. */
function showLineDialog(line) {
  const maxCalls = { required: true, type: "number", min: "1", value: String(line?.max_calls ?? 10) };
  const telephoneFields = [
    createField("Extension", "extension", { value: line?.extension ?? "" }),
    createField("Most calls at once", "maxCalls", maxCalls),
    createField("Number that an escalated emergency rings", "emergency", {
      value: line?.emergency_number ?? "",
    }),
    createCheckbox("Callers talk only after a key", "talkKey", line?.talk_key),
  ];
  const fields = [
    createField("Name", "name", { required: true, value: line?.name ?? "" }),
    ...createTargetFields(line),
    ...(line?.radio ? [] : telephoneFields),
    createCheckbox("Plays its site's evacuations", "evacuations", line?.evacuations ?? true),
  ];
  return showDialog(line ? `Edit ${line.name}` : "Add telephone line", fields, "Save", (values) =>
    postJson(line ? "/v1/lines/update" : "/v1/lines", {
      key: crypto.randomUUID(),
      ...(line ? { name: line.name, new_name: values.name } : { name: values.name }),
      ...readTarget(values),
      evacuations: !!values.evacuations,
      ...(!line?.radio && {
        extension: values.extension,
        max_calls: Number(values.maxCalls),
        emergency_number: values.emergency,
        talk_key: !!values.talkKey,
      }),
    }),
  );
}

/** @param {Line} line */
const showRemovalDialog = ({ name }) =>
  showDialog(
    `Remove ${name}`,
    [createElement("p", {}, "Its calls end. This cannot be undone.")],
    "Confirm",
    () => postJson("/v1/lines/remove", { key: crypto.randomUUID(), name }),
  );

/** @param {Line} line */
const createStateCell = ({ problem, active_bridge, last_dial_failure }) =>
  problem
    ? createRow(createBadge("Dead", "danger"), problem)
    : createRow(
        createBadge(active_bridge ? `On ${active_bridge}` : "Ready", "success"),
        last_dial_failure && createBadge(`Could not dial ${last_dial_failure}`, "warning"),
      );

/** @param {AbortSignal} signal */
export function createLinePage(signal) {
  const isAdmin = session.role === "admin";
  /** @type {(label: string, action: () => Promise<unknown>, className?: string) => HTMLElement} */
  const createAction = (label, action, className) =>
    createButton(label, () => action().then(() => poller.refreshData()), className);
  /** @param {Call} call */
  const createCallCells = ({ user, outgoing, dialling, muted, target, bridge }) => {
    const verb = muted ? "Unmute" : "Mute";
    const operations = [{ op: verb.toLowerCase(), user }];
    return [
      user,
      target,
      createRow(
        dialling ? "Dialling" : outgoing ? "Outgoing" : "Incoming",
        muted && createBadge("muted", "warning"),
      ),
      bridge,
      canChange() &&
        createRow(
          createAction(verb, () => submitChange({ summary: `${verb} ${user}` }, operations, store.version)),
          createAction("Drop", () => dropCall(user), "danger"),
        ),
    ];
  };
  /** @param {Line} line */
  const createLineCells = (line) => [
    line.name,
    line.radio ? `Radio at ${line.radio.rtp_send ?? line.radio.sound_device}` : line.extension,
    line.channel ?? line.user,
    createStateCell(line),
    createRow(
      canChange() && !line.radio && createAction("Dial", () => showDialDialog(line)),
      isAdmin && createAction("Edit", () => showLineDialog(line)),
      isAdmin && createAction("Remove", () => showRemovalDialog(line), "danger"),
    ),
  ];
  const callHeadings = ["Caller", "With", "State", "Bridge", ""];
  const calls = new LiveTable(callHeadings, ({ user }) => user, createCallCells, "No call is in progress.");
  const lineHeadings = ["Line", "Extension", "Leads to", "State", ""];
  const lines = new LiveTable(lineHeadings, ({ name }) => name, createLineCells, "There is no line.");
  /** @param {Line[]} items */
  function renderData(items) {
    calls.renderItems(items.flatMap((line) => line.calls));
    // A new call must not rebuild its line's buttons.
    lines.renderItems(items.map((line) => ({ ...line, calls: [] })));
  }
  /** @type {Poller} */
  const poller = new Poller({ fetchData: () => getJson("/v1/lines"), renderData, signal });
  poller.refreshData();
  const toolbar = createRow(
    createAction("Add telephone line", () => showLineDialog(), "primary"),
    createElement("span", "secondary", "Add a radio with quayvox ctl line add."),
  );
  return [
    createPanel("Calls", poller.notice, calls.element),
    createPanel("Telephone and radio lines", lines.element, isAdmin && toolbar),
  ];
}
