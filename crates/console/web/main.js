// Sign-in, the page frame, and navigation.

import { handleAcknowledgeKey, startAlertTone } from "./alerts.js";
import {
  ApiError,
  canChange,
  discardSession,
  getPrincipal,
  getToken,
  postJson,
  session,
  setToken,
  takeEndReason,
  takeVoiceLoss,
} from "./api.js";
import { createAttentionPane } from "./attention.js";
import { confirmLastUndo, createChangePane } from "./changes.js";
import { createConnectionState } from "./connection.js";
import { createButton, createElement, createField, createPanel, formatError, showToast } from "./dom.js";
import { Cancellation, createForm, showConfirmation, showMessage } from "./forms.js";
import { createProviderSection, finishProviderSignIn } from "./openid.js";
import { createAccessPage } from "./pages/access.js";
import { createAuditPage } from "./pages/audit.js";
import { createBoardPage } from "./pages/board.js";
import { createClusterPage } from "./pages/cluster.js";
import { createDevicePage } from "./pages/devices.js";
import { createEvacuationPage } from "./pages/evacuation.js";
import { createGuestPage } from "./pages/guests.js";
import { createHistoryPage } from "./pages/history.js";
import { createIncidentPage } from "./pages/incidents.js";
import { createLinePage } from "./pages/lines.js";
import { createPeoplePage } from "./pages/people.js";
import { createRosterPage } from "./pages/rosters.js";
import { Poller } from "./poller.js";
import { schedulePoller } from "./schedules.js";
import { subscribeTo } from "./store.js";
import { followStream } from "./stream.js";
import { holdPageLock } from "./suspension.js";
import { startSessionEndAlarm } from "./voice/alarm.js";
import { createVoiceBar, createVoicePage } from "./voice/panel.js";

/** @type {Record<string, (signal: AbortSignal) => HTMLElement[]>} */
const PAGES = {
  Board: createBoardPage,
  Voice: createVoicePage,
  Evacuation: createEvacuationPage,
  Rosters: createRosterPage,
  People: createPeoplePage,
  Devices: createDevicePage,
  Guests: createGuestPage,
  Lines: createLinePage,
  Audit: createAuditPage,
  Incidents: createIncidentPage,
  Reports: createHistoryPage,
  Cluster: createClusterPage,
  Access: createAccessPage,
};

/** @param {string} notice */
function showSignIn(notice) {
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
    createElement(
      "div",
      "sign-in",
      createPanel(
        "Quayvox",
        createElement("p", "banner warning", notice),
        createProviderSection(),
        passwordForm,
        tokenSection,
      ),
    ),
  );
}

/**
 * Builds everything that depends on the session's rights.
 * @param {HTMLElement} changePane
 * @param {HTMLElement} soundButton
 * @param {AbortSignal} signal
 */
function renderFrame(changePane, soundButton, signal) {
  const names = Object.keys(PAGES).filter((name) => name !== "Access" || session.role === "admin");
  const links = names.map((name) => createElement("a", { href: `#${name.toLowerCase()}` }, name));
  const [indicator, banner] = createConnectionState(signal);
  const main = createElement("main", {});
  const header = createElement(
    "header",
    {},
    createElement("img", { src: "/icon.svg", alt: "" }),
    createElement("strong", {}, "Quayvox"),
    createElement("nav", {}, ...links),
    createElement("span", "badge paused", "New rows wait for the pointer"),
    soundButton,
    indicator,
    createElement("span", "account", `${session.name} (${[session.role, ...session.sites].join(", ")})`),
    createButton("Sign out", endSession),
  );
  document.body.replaceChildren(
    header,
    createVoiceBar(signal),
    main,
    createElement("aside", {}, createAttentionPane(banner, signal), changePane),
  );

  let controller = new AbortController();
  function showPage() {
    const current = links.find((link) => link.hash === location.hash) ?? links[0];
    links.forEach((link) => (link.ariaCurrent = link === current ? "page" : null));
    controller.abort();
    controller = new AbortController();
    main.className = current.text.toLowerCase();
    main.replaceChildren(...PAGES[current.text](AbortSignal.any([signal, controller.signal])));
  }
  addEventListener("hashchange", showPage, { signal });
  showPage();
}

/** @param {KeyboardEvent} event */
function handleUndoKey(event) {
  const isTyping = event.target instanceof Element && event.target.closest("input, select, dialog");
  if (event.key !== "z" || event.repeat || isTyping || !canChange() || document.querySelector("dialog[open]"))
    return;
  event.preventDefault();
  confirmLastUndo();
}

/** @param {string} token */
async function startSession(token) {
  Object.assign(session, await getPrincipal(token));
  setToken(token);
  const [changePane, soundButton] = [createChangePane(), startAlertTone()];
  let controller = new AbortController();
  renderFrame(changePane, soundButton, controller.signal);
  /**
   * Also discards the selection and any dialog.
   * @param {string} cause
   */
  function rebuildFrame(cause) {
    controller.abort();
    controller = new AbortController();
    document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
    renderFrame(changePane, soundButton, controller.signal);
    showToast(cause);
  }
  /** @param {typeof session} principal */
  function applyRights(principal) {
    session.can_play_recordings = principal.can_play_recordings;
    if (principal.role === session.role && String(principal.sites) === String(session.sites)) return;
    Object.assign(session, principal);
    rebuildFrame(`Your rights were changed to: ${session.role}, ${session.sites.join(", ") || "all sites"}.`);
  }
  // A version of the previous lineage is no precondition in the new one.
  subscribeTo("lineage", () => rebuildFrame("The cluster was recovered, and its routes were reloaded."));
  document.addEventListener("keydown", handleUndoKey);
  document.addEventListener("keydown", handleAcknowledgeKey);
  holdPageLock();
  followStream();
  schedulePoller.refreshData();
  new Poller({ fetchData: () => getPrincipal(token), renderData: applyRights }).refreshData();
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

window.onunhandledrejection = (event) => {
  if (event.reason instanceof Cancellation) return event.preventDefault();
  const code = event.reason instanceof ApiError ? event.reason.code : "";
  showMessage(code && code !== "unknown" ? "Request refused" : "Request failed", formatError(event.reason));
  if (code) event.preventDefault();
};

const getLinkToken = () => new URLSearchParams(location.hash.slice(1)).get("token");
// A page from the back-forward cache may belong to a session that has ended.
addEventListener("pageshow", (event) => event.persisted && location.reload());
addEventListener("hashchange", () => getLinkToken() && location.reload());

const linkToken = getLinkToken();
if (linkToken) history.replaceState(null, "", "/");
const initialToken = finishProviderSignIn() ?? linkToken ?? getToken();
const endReason = takeEndReason();
if (takeVoiceLoss() && !initialToken) startSessionEndAlarm();
if (initialToken)
  Promise.resolve(initialToken)
    .then(startSession)
    .catch((error) => showSignIn(`Not signed in. ${formatError(error)}`));
else showSignIn(endReason && `Your session has ended: ${endReason}`);
