// Accounts, sessions and API tokens.

import { getJson, postJson } from "../api.js";
import {
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  createSelectField,
  createTable,
  createTime,
} from "../dom.js";
import { showConfirmation, showDialog, showSecret } from "../forms.js";
import { store } from "../store.js";

/** @typedef {{name: string, role: string, sites: string[], expires_at: string | null}} Principal */

export function createAccessPage() {
  const history = createElement("div", {});
  async function loadHistory() {
    /** @type {{time: string, actor: string, summary: string}[]} */
    const records = await getJson("/v1/administration-log", { stale: true });
    const rows = records.map(({ time, actor, summary }) => [createTime(time), actor, summary]);
    history.replaceChildren(createTable(["Time", "By", "Change"], rows, "There is no record yet."));
  }
  loadHistory();
  return [
    createAccountPanel(loadHistory),
    createSessionPanel(loadHistory),
    createTokenPanel(loadHistory),
    createPanel("Recent administration", history),
  ];
}

/** A table of the accounts, sessions or tokens, each with a button that removes it. */
class AccessList {
  element = createElement("div", {});

  /**
   * @param {object} options
   * @param {string} options.kind
   * @param {string} options.removalVerb
   * @param {string[]} options.headings
   * @param {(item: any) => import("../dom.js").Child[]} options.createCells
   * @param {() => Promise<void>} options.loadHistory
   */
  constructor(options) {
    this.options = options;
    this.#loadItems().catch((error) => this.element.append(createElement("p", "error", error.message)));
  }

  /** @type {(body: object, pathSuffix?: string) => Promise<any>} */
  async postChange(body, pathSuffix = "") {
    const result = await postJson(`/v1/${this.options.kind}s${pathSuffix}`, body);
    await Promise.allSettled([this.#loadItems(), this.options.loadHistory()]);
    return result;
  }

  async #loadItems() {
    const { kind, headings, createCells } = this.options;
    /** @type {object[]} */
    const items = await getJson(`/v1/${kind}s`);
    const rows = items.map((item) => [...createCells(item), this.#createRemovalButton(item)]);
    this.element.replaceChildren(createTable([...headings, ""], rows, `There is no ${kind}.`));
  }

  /** @param {{name?: string, id?: string, account?: string}} item */
  #createRemovalButton({ name, id, account }) {
    const { kind, removalVerb } = this.options;
    const title = `${removalVerb} ${kind} ${name ?? `of ${account}`}`;
    const removeItem = async () =>
      (await showConfirmation(title, "It stops working at once.")) &&
      this.postChange({ name, id }, `/${removalVerb.toLowerCase()}`);
    return createButton(removalVerb, removeItem, "danger");
  }
}

/** @type {(principal: Principal) => string[]} */
const createPrincipalCells = ({ name, role, sites }) => [name, role, sites.join(", ") || "All"];

/** @type {(principal?: Principal) => HTMLElement[]} */
const createPrincipalFields = (principal) => [
  createField("Name", "name", { required: true, value: principal?.name ?? "", readOnly: !!principal }),
  createSelectField("Role", "role", [
    ...new Set([principal?.role ?? "dispatcher", "dispatcher", "viewer", "admin"]),
  ]),
  createElement(
    "fieldset",
    {},
    createElement("legend", {}, "Limit a dispatcher to these sites"),
    ...Object.values(store.sites).map((value) =>
      createField(value, "sites", { type: "checkbox", value, checked: !!principal?.sites.includes(value) }),
    ),
  ),
];

/** @param {() => Promise<void>} loadHistory */
function createAccountPanel(loadHistory) {
  const list = new AccessList({
    kind: "account",
    removalVerb: "Remove",
    headings: ["Name", "Role", "Sites", ""],
    createCells: (account) => [
      ...createPrincipalCells(account),
      createButton("Edit", () => showAccountDialog(account), "link"),
    ],
    loadHistory,
  });

  /** @param {Principal} [account] Absent for a new account. */
  function showAccountDialog(account) {
    const passwordField = createField(account ? "New password (optional)" : "Password", "password", {
      required: !account,
      type: "password",
      minLength: 8,
      autocomplete: "new-password",
    });
    showDialog(
      account ? "Edit account" : "Add account",
      [...createPrincipalFields(account), passwordField],
      "Save",
      (values, data) =>
        list.postChange({ ...values, password: values.password || null, sites: data.getAll("sites") }),
    );
  }
  return createPanel(
    "Accounts",
    list.element,
    createRow(createButton("Add account", () => showAccountDialog(), "primary")),
  );
}

/** @param {() => Promise<void>} loadHistory */
function createSessionPanel(loadHistory) {
  const list = new AccessList({
    kind: "session",
    removalVerb: "Revoke",
    headings: ["Account", "Address", "Signed in"],
    createCells: ({ account, address, started_at }) => [account, address, createTime(started_at)],
    loadHistory,
  });
  return createPanel("Sessions", list.element);
}

/** @param {() => Promise<void>} loadHistory */
function createTokenPanel(loadHistory) {
  const list = new AccessList({
    kind: "token",
    removalVerb: "Revoke",
    headings: ["Name", "Role", "Sites", "Expires"],
    createCells: (token) => [
      ...createPrincipalCells(token),
      token.expires_at ? createTime(token.expires_at) : "Never",
    ],
    loadHistory,
  });
  const showTokenDialog = () =>
    showDialog("Add token", createPrincipalFields(), "Save", async (values, data) => {
      const { token } = await list.postChange({ ...values, sites: data.getAll("sites") });
      showSecret("New API token", "Copy it now; it cannot be shown again.", token);
    });
  return createPanel(
    "API tokens",
    list.element,
    createRow(createButton("Add token", showTokenDialog, "primary")),
  );
}
