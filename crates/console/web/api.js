// Requests to a control node: at first the one that served the page, and another after a failover.

const TOKEN_KEY = "quayvox-token";
const END_REASON_KEY = "quayvox-end-reason";
const LOST_VOICE_KEY = "quayvox-lost-voice";
export const REQUEST_TIMEOUT_MS = 15_000;

export class ApiError extends Error {
  /** @param {{code: string, message: string, committed?: boolean}} body */
  constructor(body) {
    super(body.message);
    this.code = body.code;
    this.committed = body.committed ?? false;
  }
}

export const session = {
  name: "",
  role: "viewer",
  sites: /** @type {string[]} */ ([]),
  can_play_recordings: false,
};

/** The control node whose board stream the page follows. */
export const server = { origin: location.origin };

/** @type {Record<string, string>} What `moveSession` passes on beside the token. */
export const linkParameters = {};

const link = new URLSearchParams(location.hash.slice(1));

/**
 * Returns, once, a parameter that `moveSession` passed to this page. It is valid only with that link's token.
 * @param {string} name
 */
export function takeLinkParameter(name) {
  const value = link.get("token") === getToken() ? link.get(name) : null;
  link.delete(name);
  return value;
}

/** @type {() => boolean} */
export const canChange = () => session.role !== "viewer";

/**
 * An empty `site` means all sites.
 * @type {(site: string) => boolean}
 */
export const canChangeSite = (site) =>
  canChange() && (session.sites.length === 0 || session.sites.includes(site));

/** @type {() => string | null} */
export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

/** @type {(token: string) => void} */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/**
 * Discards the token, and loads the sign-in form from a control node that is up.
 * @param {string} [reason] Shown above the form. Absent for a sign-out, which also discards the list of changes.
 */
export function discardSession(reason) {
  if (!reason) sessionStorage.clear();
  else if (getToken()) sessionStorage.setItem(END_REASON_KEY, reason);
  const hadVoice = !!(reason && linkParameters.voice);
  if (hadVoice) sessionStorage.setItem(LOST_VOICE_KEY, "true");
  setToken("");
  if (server.origin === location.origin) location.reload();
  else location.replace(`${server.origin}/${reason ? "#ended" : ""}${hadVoice ? "-voice" : ""}`);
}

/** Returns, once, why the previous session of this tab ended. */
export function takeEndReason() {
  const reason = sessionStorage.getItem(END_REASON_KEY);
  sessionStorage.removeItem(END_REASON_KEY);
  return reason ?? (location.hash.startsWith("#ended") ? "it has expired, or was revoked" : "");
}

/** Returns, once, whether the previous session of this tab had voice on when it expired or was revoked. */
export function takeVoiceLoss() {
  const hadVoice = !!sessionStorage.getItem(LOST_VOICE_KEY);
  sessionStorage.removeItem(LOST_VOICE_KEY);
  return hadVoice || location.hash === "#ended-voice";
}

/**
 * Opens the console of `origin`. This origin keeps no token, which Back would find after a sign-out.
 * @param {string} origin
 */
export function moveSession(origin) {
  if (origin === location.origin) return location.reload();
  const parameters = new URLSearchParams({ token: getToken() ?? "", ...linkParameters });
  sessionStorage.clear();
  location.replace(`${origin}/#${parameters}`);
}

/** @type {(token: string) => Record<string, string>} */
const createAuthorization = (token) => ({ Authorization: `Bearer ${token}` });

/** @type {(path: string, options?: RequestInit) => Promise<Response>} */
export const sendRequest = async (path, options = {}) => {
  const token = getToken();
  const headers = { ...(token && createAuthorization(token)), ...options.headers };
  const response = await fetch(new URL(path, server.origin), {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    ...options,
    headers,
  }).catch(() => {
    throw new ApiError({ code: "unknown", message: "The control node did not answer." });
  });
  if (response.ok) return response;
  const error = new ApiError(await response.json());
  if (response.status === 401 && token) discardSession(error.message);
  throw error;
};

/** @typedef {Record<string, string | number | boolean | undefined>} Query */

/** @type {(path: string, query: Query) => string} */
export const appendQuery = (path, query) => {
  const entries = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return `${path}?${new URLSearchParams(entries.map(([name, value]) => [name, String(value)]))}`;
};

/** @type {(path: string, query?: Query) => Promise<any>} */
export const getJson = async (path, query = {}) => (await sendRequest(appendQuery(path, query))).json();

/** @type {(path: string, body: object) => Promise<any>} */
export const postJson = async (path, body) => {
  const headers = { "Content-Type": "application/json" };
  const response = await sendRequest(path, { method: "POST", headers, body: JSON.stringify(body) });
  return response.status === 204 ? null : response.json();
};

/** @type {(token: string) => Promise<typeof session>} */
export const getPrincipal = async (token) =>
  (await sendRequest("/v1/session", { headers: createAuthorization(token) })).json();
