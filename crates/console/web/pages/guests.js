// Visitors who have one channel on their own phones.

import { canChange, canChangeSite, getJson, postJson, session } from "../api.js";
import { trackChange } from "../changes.js";
import {
  createBadge,
  createButton,
  createCheckbox,
  createElement,
  createField,
  createPanel,
  createRow,
  createSelectField,
  createTime,
} from "../dom.js";
import { createNameField, showConfirmation, showDialog } from "../forms.js";
import { LiveTable } from "../live_list.js";
import { showPageLink } from "../page_link.js";
import { Poller } from "../poller.js";
import { canChangeMembers, store } from "../store.js";

/** @typedef {{name: string, channel: string | null, site: string | null, expires_at: string, enrolled: boolean, online: boolean}} Guest */

/** @param {Poller} poller */
function showGuestDialog(poller) {
  const listChannels = () =>
    [...store.channels.values()].filter((channel) => !channel.safetyCritical && canChangeMembers(channel));
  const hours = { required: true, type: "number", min: "0.25", max: "720", step: "any", value: "2" };
  const fields = [
    createField("Name", "name"),
    createNameField("Channel", "channel", listChannels),
    createField("Valid for (hours)", "hours", hours),
    session.sites.length > 1 && createSelectField("Site", "site", session.sites),
    createCheckbox("Listen only", "listenOnly"),
  ];
  /** By request, so that a repetition after an unknown outcome gets the same link. */
  const keys = new Map();
  showDialog("Add guest", fields, "Create link", async ({ name, channel, hours, site, listenOnly }) => {
    const body = {
      name,
      channel,
      site,
      lifetime_s: Math.round(Number(hours) * 3600),
      listen_only: !!listenOnly,
    };
    const text = JSON.stringify(body);
    const key = keys.get(text) ?? crypto.randomUUID();
    keys.set(text, key);
    const link = await postJson("/v1/guests", { ...body, key }).catch((error) => {
      if (error.committed) keys.delete(text);
      throw error;
    });
    poller.refreshData();
    showPageLink(link);
  });
}

/** @type {(name: string, poller: Poller) => Promise<void>} */
const removeGuest = async (name, poller) => {
  const summary = `End the access of ${name}`;
  if (!(await showConfirmation(summary, "The phone stops at once, and the link no longer works."))) return;
  await trackChange({ summary, isPermanent: true, request: { path: "/v1/guests/remove", body: { name } } });
  await poller.refreshData();
};

/** @param {AbortSignal} signal */
export function createGuestPage(signal) {
  const table = new LiveTable(
    ["Name", "Channel", "Site", "State", "Expires", ""],
    (/** @type {Guest} */ guest) => guest.name,
    ({ name, channel, site, enrolled, online, expires_at }) => [
      name,
      channel,
      site,
      online ? createBadge("Online", "success") : createBadge(enrolled ? "Offline" : "Link unused"),
      createTime(expires_at),
      canChangeSite(site ?? "") && createButton("End", () => removeGuest(name, poller), "danger"),
    ],
    "There is no guest.",
  );
  const poller = new Poller({
    fetchData: () => getJson("/v1/guests", { stale: true }),
    renderData: (guests) => table.renderItems(guests),
    signal,
  });
  poller.refreshData();
  const help = "A guest has one channel on one phone, and is never in a safety-critical channel.";
  const toolbar = createRow(
    canChange() && createButton("Add guest", () => showGuestDialog(poller), "primary"),
    createElement("span", "secondary", help),
  );
  return [createPanel("Guests", toolbar, poller.notice, table.element)];
}
