// Accounts and API tokens.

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
    createPrincipalPanel("Accounts", "account", "Remove", loadHistory),
    createPrincipalPanel("API tokens", "token", "Revoke", loadHistory),
    createPanel("Recent administration", history),
  ];
}

/**
 * @param {string} title
 * @param {"account" | "token"} kind
 * @param {string} removalVerb
 * @param {() => Promise<void>} loadHistory
 */
function createPrincipalPanel(title, kind, removalVerb, loadHistory) {
  const path = `/v1/${kind}s`;
  const list = createElement("div", {});

  async function loadList() {
    /** @type {Principal[]} */
    const principals = await getJson(path);
    const rows = principals.map(({ name, role, sites, expires_at }) => [
      name,
      role,
      sites.join(", ") || "All",
      expires_at ? createTime(expires_at) : "Never",
      createButton(
        removalVerb,
        async () => {
          if (!(await showConfirmation(`${removalVerb} ${kind} ${name}`, "It stops working at once.")))
            return;
          await postJson(`${path}/${removalVerb.toLowerCase()}`, { name });
          await Promise.all([loadList(), loadHistory()]);
        },
        "danger",
      ),
    ]);
    list.replaceChildren(
      createTable(["Name", "Role", "Sites", "Expires", ""], rows, `There is no ${kind} yet.`),
    );
  }

  function showAddDialog() {
    const siteFields = Object.values(store.sites).map((value) =>
      createField(value, "sites", { type: "checkbox", value }),
    );
    const fields = [
      createField("Name", "name"),
      kind === "account" &&
        createField("Password", "password", {
          required: true,
          type: "password",
          minLength: 8,
          autocomplete: "new-password",
        }),
      createSelectField("Role", "role", ["dispatcher", "viewer", "admin"]),
      createElement(
        "fieldset",
        {},
        createElement("legend", {}, "Limit a dispatcher to these sites"),
        ...siteFields,
      ),
    ];
    showDialog(`Add ${kind}`, fields, "Save", async (values, data) => {
      const result = await postJson(path, { ...values, sites: data.getAll("sites") });
      if (kind === "token")
        showSecret("New API token", "Copy it now; it cannot be shown again.", result.token);
      await Promise.all([loadList(), loadHistory()]);
    });
  }

  loadList().catch((error) => list.append(createElement("p", "error", error.message)));
  return createPanel(title, list, createRow(createButton(`Add ${kind}`, showAddDialog, "primary")));
}
