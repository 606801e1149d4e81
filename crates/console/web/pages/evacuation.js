// One site's evacuation, its roll call, and where its emergencies and missing people are.

import { canChangeSite, getJson, session } from "../api.js";
import { createElement, createPanel, createRow, formatTime } from "../dom.js";
import { createEvacuationControls } from "../evacuation/controls.js";
import { createPreparationPanel } from "../evacuation/preparation.js";
import { createRollCallPanel } from "../evacuation/roll_call.js";
import { followRollCall } from "../evacuation/roll_call_stream.js";
import { createPlacePanel } from "../evacuation/site_plan.js";
import { Poller } from "../poller.js";
import { listOpenAlerts, store, subscribeTo } from "../store.js";

/** @typedef {import("../evacuation/roll_call_stream.js").Evacuation} Evacuation */

/** Survives a change of page. */
let chosenSite = "";
const siteRequests = new EventTarget();

/** @param {string} site */
export function showEvacuationPage(site) {
  chosenSite = site;
  location.hash = "#evacuation";
  siteRequests.dispatchEvent(new Event("change"));
}

/** @type {(site: string) => Evacuation | null} A real one outranks a drill. */
const findActiveEvacuation = (site) => {
  const evacuations = store.evacuations.filter((evacuation) => evacuation.site === site);
  return evacuations.find(({ drill }) => !drill) ?? evacuations[0] ?? null;
};

/**
 * @param {string} site
 * @param {HTMLElement} siteSelect
 * @param {AbortSignal} signal
 */
function createSitePanels(site, siteSelect, signal) {
  let rollCall = /** @type {import("../evacuation/roll_call_stream.js").RollCall} */ ({});
  let /** @type {import("../evacuation/site_plan.js").SiteAssets | null} */ assets = null;
  const controls = createEvacuationControls(site, () => rollCall);
  const rollCallPanel = createRollCallPanel(site, () => rollCall, signal);
  const placePanel = createPlacePanel(site, rollCallPanel.selectPlace);
  const isAdmin = session.role === "admin" && canChangeSite(site);
  const preparation = isAdmin
    ? createPreparationPanel(site, placePanel.image, () => poller.refreshData())
    : null;
  if (preparation) placePanel.image.parentElement?.before(preparation.editor);
  const renderPlaces = () => placePanel.renderPlaces(assets, rollCall);

  const historySelect = createElement("select", { ariaLabel: "Roll call of" }, new Option("Latest", ""));
  let controller = new AbortController();
  function followSelection() {
    controller.abort();
    controller = new AbortController();
    /** @param {typeof rollCall} changed */
    function handleChange(changed) {
      rollCall = changed;
      renderControls();
      rollCallPanel.renderRollCall();
      renderPlaces();
    }
    followRollCall(
      { site, id: historySelect.value },
      handleChange,
      AbortSignal.any([signal, controller.signal]),
    );
  }
  historySelect.onchange = followSelection;
  /** @param {Evacuation[]} evacuations */
  function renderHistory(evacuations) {
    const listedIds = new Set([...historySelect.options].map((option) => option.value));
    const added = evacuations.filter((other) => other.site === site && !listedIds.has(other.id));
    historySelect.options[0].after(
      ...added.map(
        ({ id, drill, started_at }) =>
          new Option(`${drill ? "Drill" : "Evacuation"}, ${formatTime(started_at)}`, id),
      ),
    );
    historySelect.hidden = historySelect.length <= 2;
  }
  const columns = createElement("div", "evacuation-columns", rollCallPanel.element, placePanel.element);
  let activeId = findActiveEvacuation(site)?.id;
  function renderControls() {
    // The roll call's node hears the site, which the board's may not.
    const { isLive, evacuation } = rollCall;
    const active =
      isLive && !historySelect.value
        ? evacuation?.ended_at
          ? null
          : evacuation
        : findActiveEvacuation(site);
    controls.renderItem(active);
    columns.classList.toggle("active", !!active);
    // An old roll call must not pass for that of a new evacuation.
    const isNew = active && active.id !== activeId;
    activeId = active?.id;
    if (isNew && historySelect.value) {
      historySelect.value = "";
      followSelection();
    }
  }
  const poller = new Poller({
    fetchData: () => Promise.all([getJson("/v1/site-assets", { site }), getJson("/v1/evacuations")]),
    renderData([fetchedAssets, evacuations]) {
      assets = fetchedAssets;
      preparation?.renderAssets(fetchedAssets);
      renderHistory(evacuations);
      renderPlaces();
    },
    signal,
  });
  subscribeTo("evacuations", renderControls, signal);
  subscribeTo("alerts", renderPlaces, signal);
  renderControls();
  renderHistory([]);
  followSelection();
  poller.refreshData();
  placePanel.element.append(poller.notice);
  return [
    createPanel("Evacuation", createRow(siteSelect, historySelect), controls.element),
    columns,
    ...(preparation ? [preparation.element] : []),
  ];
}

/** @param {AbortSignal} signal */
export function createEvacuationPage(signal) {
  const content = createElement("div", "stack");
  const siteSelect = createElement("select", { ariaLabel: "Site" });
  let [shownSite, controller] = ["", new AbortController()];
  function renderSite() {
    const sites = Object.values(store.sites);
    if (String([...siteSelect.options].map(({ value }) => value)) !== String(sites))
      siteSelect.replaceChildren(...sites.map((site) => new Option(site, site)));
    const urgent = [...store.evacuations, ...listOpenAlerts()].map(({ site }) => site);
    const candidates = [
      chosenSite,
      shownSite,
      ...urgent.filter(canChangeSite),
      ...session.sites,
      ...urgent,
      ...sites,
    ];
    const site = candidates.find((candidate) => sites.includes(candidate)) ?? "";
    siteSelect.value = site;
    if (site === shownSite) return;
    const hadFocus = document.activeElement === siteSelect;
    controller.abort();
    [shownSite, controller] = [site, new AbortController()];
    content.replaceChildren(
      ...createSitePanels(site, siteSelect, AbortSignal.any([signal, controller.signal])),
    );
    if (hadFocus) siteSelect.focus();
  }
  siteSelect.onchange = () => showEvacuationPage(siteSelect.value);
  siteRequests.addEventListener("change", renderSite, { signal });
  subscribeTo("status", renderSite, signal);
  renderSite();
  return [content];
}
