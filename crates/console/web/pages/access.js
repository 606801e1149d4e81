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
  formatTime,
} from "../dom.js";
import { showDialog, showMessage, showSecret } from "../forms.js";
import { store } from "../store.js";

/** @typedef {{name: string, role: string, sites: string[], expires_at: string | null}} Principal */

export function createAccessPage() {
  return [
    createPrincipalPanel("Accounts", "account", "Remove"),
    createPrincipalPanel("API tokens", "token", "Revoke"),
  ];
}

/**
 * @param {string} title
 * @param {"account" | "token"} kind
 * @param {string} removalVerb
 */
function createPrincipalPanel(title, kind, removalVerb) {
  const path = `/v1/${kind}s`;
  const list = createElement("div", {});

  async function loadList() {
    /** @type {Principal[]} */
    const principals = await getJson(path);
    const rows = principals.map(({ name, role, sites, expires_at }) => [
      name,
      role,
      sites.join(", ") || "All",
      expires_at ? formatTime(expires_at) : "Never",
      createButton(removalVerb, () =>
        showMessage(`${removalVerb} ${name}`, "It stops working at once.", `${removalVerb} ${kind}`, () =>
          postJson(`${path}/${removalVerb.toLowerCase()}`, { name }).then(loadList),
        ),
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
      await loadList();
    });
  }

  loadList();
  return createPanel(title, list, createRow(createButton(`Add ${kind}`, showAddDialog, "primary")));
}
