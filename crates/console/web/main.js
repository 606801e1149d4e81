// Sign-in, the page frame, and navigation.

import { createAlertList } from "./alerts.js";
import { ApiError, discardSession, getPrincipal, getToken, postJson, session, setToken } from "./api.js";
import { changeList } from "./changes.js";
import { createConnectionState } from "./connection.js";
import { createButton, createElement, createField, createPanel, formatError } from "./dom.js";
import { createForm, showConfirmation, showMessage } from "./forms.js";
import { createAccessPage } from "./pages/access.js";
import { createAuditPage } from "./pages/audit.js";
import { createBoardPage } from "./pages/board.js";
import { createClusterPage } from "./pages/cluster.js";
import { createRosterPage } from "./pages/rosters.js";
import { createScheduleBanner } from "./schedules.js";
import { followStream } from "./store.js";

/** @type {Record<string, (signal: AbortSignal) => HTMLElement[]>} */
const PAGES = {
  Board: createBoardPage,
  Rosters: createRosterPage,
  Audit: createAuditPage,
  Cluster: createClusterPage,
  Access: createAccessPage,
};

function showSignIn() {
  const fields = [
    createField("Name", "name", { required: true, autofocus: true, autocomplete: "username" }),
    createField("Password", "password", {
      required: true,
      type: "password",
      autocomplete: "current-password",
    }),
  ];
  const passwordForm = createForm(fields, "Sign in", async (values) =>
    startSession((await postJson("/v1/session", values)).token),
  );
  const tokenForm = createForm(
    [createField("API token", "token", { required: true, type: "password" })],
    "Use token",
    ({ token }) => startSession(token.trim()),
  );
  const tokenSection = createElement(
    "details",
    {},
    createElement("summary", {}, "Sign in with an API token"),
    tokenForm,
  );
  document.body.replaceChildren(
    createElement("div", "sign-in", createPanel("Quayvox", passwordForm, tokenSection)),
  );
}

/** @param {string} token */
async function startSession(token) {
  Object.assign(session, await getPrincipal(token));
  setToken(token);
  const names = Object.keys(PAGES).filter((name) => name !== "Access" || session.role === "admin");
  const links = names.map((name) => createElement("a", { href: `#${name.toLowerCase()}` }, name));
  const [indicator, banner] = createConnectionState();
  const main = createElement("main", {});
  const header = createElement(
    "header",
    {},
    createElement("img", { src: "/icon.svg", alt: "" }),
    createElement("strong", {}, "Quayvox"),
    createElement("nav", {}, ...links),
    indicator,
    createElement("span", "secondary account", `${session.name} (${session.role})`),
    createButton("Sign out", endSession),
  );
  const sidebar = createElement("aside", {}, createElement("h2", {}, "Your changes"), changeList);
  document.body.replaceChildren(
    header,
    banner,
    createAlertList(),
    createScheduleBanner(),
    createElement("div", "workspace", main, sidebar),
  );

  let controller = new AbortController();
  function showPage() {
    const current = links.find((link) => link.hash === location.hash) ?? links[0];
    links.forEach((link) => (link.ariaCurrent = link === current ? "page" : null));
    controller.abort();
    controller = new AbortController();
    main.className = current.text.toLowerCase();
    main.replaceChildren(...PAGES[current.text](controller.signal));
  }
  window.onhashchange = showPage;
  showPage();
  followStream();
}

async function endSession() {
  try {
    await postJson("/v1/session/end", {});
  } catch (error) {
    // An API token is not a session, and stays valid.
    const hasNoSession = error instanceof ApiError && ["invalid", "unauthenticated"].includes(error.code);
    const text = `This tab can forget the session, but a copy of its token stays valid until it expires. Cause: ${formatError(error)}`;
    if (!hasNoSession && !(await showConfirmation("The session was not revoked", text, "Forget it"))) return;
  }
  discardSession();
}

window.onunhandledrejection = (event) => showMessage("Request failed", formatError(event.reason));

const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkToken) history.replaceState(null, "", "/");
const initialToken = linkToken ?? getToken();
if (initialToken) startSession(initialToken).catch(showSignIn);
else showSignIn();
