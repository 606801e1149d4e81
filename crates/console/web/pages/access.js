// Accounts, sessions, API tokens and enrolment tokens.

import { getJson, postJson } from "../api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createPanel,
  createRow,
  createSelectField,
  createTime,
} from "../dom.js";
import { showDialog, showSecret } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { Poller } from "../poller.js";
import { store } from "../store.js";

/** @typedef {{creator: string | null, creator_removed: boolean}} Origin */
/** @typedef {Origin & {name: string, role: string, sites: string[], expires_at: string | null, can_play_recordings: boolean, version: number}} Principal */

/** Dispatches `change` after each write, because one can alter every list. */
const writes = new EventTarget();

/** @type {(path: string, body: object) => Promise<any>} */
const postChange = (path, body) =>
  postJson(path, body).finally(() => writes.dispatchEvent(new Event("change")));

/**
 * @typedef {object} ListDefinition
 * @property {string} title
 * @property {string} path
 * @property {string[]} headings
 * @property {(item: any) => import("../dom.js").Child[]} createCells
 * @property {[string, () => unknown]} [addition] The label and handler of a button below the table.
 */

/** @type {(verb: string, subject: string, path: string, body: object, consequence?: string | (() => Promise<string>)) => HTMLElement} */
const createRemovalButton = (verb, subject, path, body, consequence = "It stops working at once.") =>
  createButton(
    verb,
    async () => {
      const text = typeof consequence === "string" ? consequence : await consequence();
      await showDialog(`${verb} ${subject}`, [createElement("p", {}, text)], "Confirm", () =>
        postChange(path, body),
      );
    },
    "danger",
  );

/** @type {(principal: Principal, actor: string) => import("../dom.js").Child[]} */
const createPrincipalCells = ({ name, role, sites, can_play_recordings: isGranted, version }, actor) => {
  const verb = isGranted ? "Forbid" : "Allow";
  const text = createElement(
    "p",
    {},
    `This covers the recordings of ${sites.join(", ") || "all sites"}. Each playback and export is audited.`,
  );
  const confirmChange = () =>
    showDialog(`${verb} ${name} to play recordings`, [text], "Confirm", () =>
      postChange("/v1/recording-rights", { name: actor, granted: !isGranted, base_version: version }),
    );
  const right = createRow(
    isGranted ? "May play" : "No",
    role !== "admin" && createButton(verb, confirmChange, "link"),
  );
  return [name, role, sites.join(", ") || "All", right];
};

/** @type {(origin: Origin) => HTMLElement} */
const createCreatorCell = ({ creator, creator_removed }) =>
  createRow(creator ?? "Not recorded", creator_removed && createBadge("removed", "warning"));

/** @type {(token: {user?: string, node?: string, rack: {site?: string, remaining_count: number}}) => string} */
const describeEnrolment = ({ user, node, rack }) =>
  user ?? node ?? `${rack.remaining_count} more devices at ${rack.site ?? "no site"}`;

/** @type {ListDefinition[]} */
const LISTS = [
  {
    title: "Accounts",
    path: "/v1/accounts",
    headings: ["Name", "Role", "Sites", "Recordings", "Created by", ""],
    createCells: (account) => [
      ...createPrincipalCells(account, account.name),
      createCreatorCell(account),
      createRow(
        !account.from_provider && createButton("Edit", () => showAccountEditor(account)),
        createRemovalButton(
          "End sessions",
          `of ${account.name}`,
          "/v1/sessions/revoke",
          { account: account.name },
          `${account.name} is signed out everywhere, and can sign in again.`,
        ),
        createRemovalButton(
          "Remove",
          `account ${account.name}`,
          "/v1/accounts/remove",
          { name: account.name, base_version: account.version },
          async () => {
            /** @type {Principal[]} */
            const tokens = await getJson("/v1/tokens");
            const names = tokens.filter(({ creator }) => creator === account.name).map(({ name }) => name);
            return (
              (account.from_provider
                ? "It can sign in again until it is disabled at the identity provider. "
                : "") +
              "Its sessions and unused enrolment tokens end. Its scheduled changes wait on the Rosters page, to keep or cancel. " +
              `The accounts, headsets and API tokens that it created keep working until you revoke them. API tokens: ${names.join(", ") || "none"}.`
            );
          },
        ),
      ),
    ],
    addition: ["Add account", showNewAccountDialog],
  },
  {
    title: "Sessions",
    path: "/v1/sessions",
    headings: ["Account", "Address", "Signed in", ""],
    createCells: ({ id, account, address, started_at }) => [
      account,
      address,
      createTime(started_at),
      createRemovalButton("Revoke", `session of ${account}`, "/v1/sessions/revoke", { id }),
    ],
  },
  {
    title: "API tokens",
    path: "/v1/tokens",
    headings: ["Name", "Role", "Sites", "Recordings", "Created by", "Expires", ""],
    createCells: (token) => [
      ...createPrincipalCells(token, `token:${token.name}`),
      createCreatorCell(token),
      token.expires_at ? createTime(token.expires_at) : "Never",
      createRemovalButton("Revoke", `token ${token.name}`, "/v1/tokens/revoke", { name: token.name }),
    ],
    addition: ["Add token", showNewTokenDialog],
  },
  {
    title: "Unused enrolment tokens",
    path: "/v1/enrolment-tokens",
    headings: ["For", "Created by", "Expires", ""],
    createCells: (token) => [
      describeEnrolment(token),
      createCreatorCell(token),
      createTime(token.expires_at),
      createRemovalButton(
        "Revoke",
        `enrolment of ${describeEnrolment(token)}`,
        "/v1/enrolment-tokens/revoke",
        { id: token.id },
      ),
    ],
  },
  {
    title: "Recent administration",
    path: "/v1/administration-log",
    headings: ["Time", "By", "Change"],
    createCells: ({ time, time_unknown, actor, summary }) => [createTime(time, time_unknown), actor, summary],
  },
];

/** @param {AbortSignal} signal */
export const createAccessPage = (signal) =>
  LISTS.map(({ title, path, headings, createCells, addition }) => {
    const table = new LiveTable(
      headings,
      (item) => item.id ?? item.name ?? JSON.stringify(item),
      createCells,
      "None.",
    );
    const poller = new Poller({
      fetchData: () => getJson(path),
      renderData: (items) => table.renderItems(items),
      signal,
    });
    writes.addEventListener("change", () => poller.refreshData(), { signal });
    poller.refreshData();
    return createPanel(
      title,
      poller.notice,
      table.element,
      addition && createRow(createButton(...addition, "primary")),
    );
  });

/** @param {Principal} [principal] */
function createPrincipalFields(principal) {
  const { name = "", role = "dispatcher", sites = [] } = principal ?? {};
  const roleField = createSelectField("Role", "role", [...new Set([role, "dispatcher", "viewer", "admin"])]);
  /** @type {(label: string, value: string, checked: boolean) => HTMLElement} */
  const createSiteField = (label, value, checked) =>
    createField(label, "sites", { type: "checkbox", value, checked });
  const fieldset = createElement(
    "fieldset",
    {},
    createElement("legend", {}, "May change"),
    // Another role has no site limit to keep, so becoming a dispatcher needs a choice.
    createSiteField("All sites", "", role === "dispatcher" && sites.length === 0),
    // An account stays limited to a site that has been removed.
    ...[...new Set([...Object.values(store.sites), ...sites])].map((site) =>
      createSiteField(site, site, sites.includes(site)),
    ),
  );
  fieldset.oninput = ({ target }) => {
    const [allSites, ...others] = fieldset.querySelectorAll("input");
    (target === allSites ? others : [allSites]).forEach((input) => (input.checked = false));
  };
  const note = createElement(
    "p",
    "secondary",
    "This role covers all sites; only a dispatcher can be limited.",
  );
  function renderRole() {
    note.hidden = roleField.querySelector("select")?.value === "dispatcher";
    fieldset.hidden = fieldset.disabled = !note.hidden;
  }
  roleField.oninput = renderRole;
  renderRole();
  return [
    createField("Name", "name", { required: true, value: name, readOnly: !!principal }),
    roleField,
    fieldset,
    note,
  ];
}

/**
 * Returns the site limit of a form with `createPrincipalFields`; an empty one means all sites.
 * @param {FormData} data
 */
function readSites(data) {
  const sites = data.getAll("sites");
  if (data.get("role") === "dispatcher" && sites.length === 0)
    throw new Error("Tick the sites that this dispatcher may change, or All sites.");
  return sites.filter(Boolean);
}

/** @type {(label: string, required: boolean) => HTMLElement} */
const createPasswordField = (label, required) =>
  createField(label, "password", { required, type: "password", minLength: 8, autocomplete: "new-password" });

function showNewAccountDialog() {
  showDialog(
    "Add account",
    [...createPrincipalFields(), createPasswordField("Password", true)],
    "Save",
    (values, data) => postChange("/v1/accounts/create", { ...values, sites: readSites(data) }),
  );
}

/**
 * Sends only the edited fields, so that a password reset from an old row restores no right.
 * @param {Principal} account
 */
function showAccountEditor(account) {
  const fields = [...createPrincipalFields(account), createPasswordField("New password (optional)", false)];
  showDialog("Edit account", fields, "Save", async ({ name, role, password }, data) => {
    const sites = readSites(data);
    const rights = {
      ...(role !== account.role && { role, ...(role === "dispatcher" && { sites }) }),
      ...(role === "dispatcher" &&
        String(sites.toSorted()) !== String(account.sites.toSorted()) && { sites }),
    };
    const precondition = Object.keys(rights).length > 0 && { base_version: account.version };
    if (precondition || password)
      await postChange("/v1/accounts/update", {
        name,
        password: password || null,
        ...rights,
        ...precondition,
      });
  });
}

function showNewTokenDialog() {
  showDialog("Add token", createPrincipalFields(), "Save", async (values, data) => {
    const { token } = await postChange("/v1/tokens", { ...values, sites: readSites(data) });
    showSecret("New API token", "Copy it now; it cannot be shown again.", token);
  });
}
