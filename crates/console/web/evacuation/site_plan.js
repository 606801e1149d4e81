// Open emergencies and unconfirmed people by place: on the site's plan, and as a list.

import { getPlace, groupItems } from "../alerts.js";
import { appendQuery, sendRequest } from "../api.js";
import { createBadge, createButton, createElement, createPanel, createRow, formatError } from "../dom.js";
import { createValueRow, LiveList, LiveTable } from "../live_list.js";
import { listOpenAlerts } from "../store.js";
import { fitProjection } from "./projection.js";
import { UNKNOWN_PLACE } from "./roll_call.js";
import { isSafe } from "./roll_call_stream.js";

/**
 * @typedef {object} SiteAssets
 * @property {number | null} message_duration_ms
 * @property {number} updated_relay_count
 * @property {number} ahead_relay_count
 * @property {number} relay_count
 * @property {number | null} image_version
 * @property {Record<string, number[] | null>} places
 */
/** @typedef {{name: string, point: number[] | null, senders: string[], missingCount: number, missingNames: string[]}} Place */

const MAX_NAME_COUNT = 5;
const MAX_ROW_COUNT = 50;
/** More would cover the plan, and the places' markers count everyone. */
const MAX_PIN_COUNT = 100;
const IMAGE_TIMEOUT_MS = 120_000;

/**
 * An image from a `data:` URL has no origin, and runs no script even in a tab of its own.
 * @param {string} site
 * @returns {Promise<string>}
 */
async function fetchImageUrl(site) {
  const signal = AbortSignal.timeout(IMAGE_TIMEOUT_MS);
  const response = await sendRequest(appendQuery("/v1/site-assets/plan", { site }), { signal });
  const [blob, reader] = [await response.blob(), new FileReader()];
  return new Promise((resolve) => {
    reader.onload = () => resolve(String(reader.result));
    reader.readAsDataURL(blob);
  });
}

/**
 * Returns the places that have a position, an emergency or an unconfirmed person, the most urgent first.
 * @param {string} site
 * @param {SiteAssets["places"]} points
 * @param {import("./roll_call_stream.js").RollCall} rollCall
 * @returns {Place[]}
 */
function listPlaces(site, points, { evacuation, entries }) {
  const alerts = groupItems(
    listOpenAlerts().filter((alert) => alert.site === site),
    (alert) => getPlace(alert).slice(`${site}, `.length) || UNKNOWN_PLACE,
  );
  const missing = groupItems(
    evacuation?.ended_at ? [] : entries.filter((entry) => !isSafe(entry)),
    (entry) => entry.place ?? UNKNOWN_PLACE,
  );
  const positions = new Map(Object.entries(points).filter(([, point]) => point));
  const places = [...new Set([...alerts.keys(), ...missing.keys(), ...positions.keys()])].map((name) => ({
    name,
    point: positions.get(name) ?? null,
    senders: [...new Set((alerts.get(name) ?? []).map((alert) => alert.user_name))],
    missingCount: missing.get(name)?.length ?? 0,
    missingNames: (missing.get(name) ?? []).slice(0, MAX_NAME_COUNT).map((entry) => entry.name),
  }));
  return places.sort(
    (left, right) => right.senders.length - left.senders.length || right.missingCount - left.missingCount,
  );
}

/** @typedef {{key: string, label: string, tone: string, point: number[] | null}} Pin One person, by their coordinates. */

/**
 * @param {string} site
 * @param {ReturnType<typeof fitProjection>} project
 * @param {import("./roll_call_stream.js").RollCall} rollCall
 * @returns {Pin[]}
 */
function listPins(site, project, { evacuation, entries }) {
  const alerts = listOpenAlerts().filter((alert) => alert.site === site);
  const senders = alerts.flatMap(({ user, user_name, position }) =>
    position
      ? { key: `alert ${user}`, label: `EMERGENCY: ${user_name}`, tone: "danger", point: project(position) }
      : [],
  );
  const missing = (evacuation?.ended_at ? [] : entries).flatMap((entry) =>
    entry.position && !isSafe(entry)
      ? { key: `missing ${entry.user}`, label: entry.name, tone: "warning", point: project(entry.position) }
      : [],
  );
  return [senders, missing].flatMap((pins) => pins.filter(({ point }) => point).slice(0, MAX_PIN_COUNT));
}

/** @type {(element: HTMLElement, point: number[] | null, className: string) => void} */
const positionMarker = (element, point, className) => {
  const [x, y] = point ?? [0, 0];
  Object.assign(element.style, { left: `${100 * x}%`, top: `${100 * y}%` });
  element.className = `marker ${className}`;
};

/** @type {(pin: Pin, element: HTMLElement) => HTMLElement[]} */
const createPin = ({ label, tone, point }, element) => {
  positionMarker(element, point, `pin ${tone}`);
  return [createElement("span", {}, label)];
};

/** @type {(names: string[], count: number) => string} */
const joinNames = (names, count) =>
  names.slice(0, MAX_NAME_COUNT).join(", ") +
  (count > MAX_NAME_COUNT ? ` and ${count - MAX_NAME_COUNT} more` : "");

/**
 * @param {string} site
 * @param {(place: string) => void} selectPlace
 */
export function createPlacePanel(site, selectPlace) {
  /** @type {(place: Place, element: HTMLElement) => HTMLElement[]} */
  const createMarker = ({ name, point, senders, missingCount }, element) => {
    const tone = senders.length ? "danger" : missingCount ? "warning" : "empty";
    const texts = [
      senders.length && `EMERGENCY: ${joinNames(senders, senders.length)}`,
      missingCount && `${missingCount} not confirmed`,
    ];
    const label = [name, ...texts].filter(Boolean).join(" · ");
    positionMarker(element, point, tone);
    const symbol = `${senders.length ? "!" : ""}${senders.length && missingCount ? " " : ""}${missingCount || ""}`;
    const button = Object.assign(
      createButton(symbol, () => selectPlace(name)),
      { ariaLabel: label, title: label },
    );
    return [button, createElement("span", { ariaHidden: "true" }, name)];
  };
  /** @type {LiveList<Place>} */
  const markers = new LiveList(createElement("div", "markers"), {
    getKey: (place) => place.name,
    createRow: () => createValueRow(createElement("div", {}), createMarker),
    isUrgent: () => true,
  });
  /** @type {LiveList<Pin>} */
  const pins = new LiveList(createElement("div", "markers"), {
    getKey: (pin) => pin.key,
    createRow: () => createValueRow(createElement("div", {}), createPin),
    isUrgent: () => true,
  });
  const image = createElement("img", { alt: `Plan of ${site}`, draggable: false });
  const plan = createElement(
    "div",
    { className: "site-plan", hidden: true },
    image,
    markers.element,
    pins.element,
  );
  const imageError = createElement("p", "banner warning");
  image.onload = () => (plan.hidden = false);
  image.onerror = () => (imageError.textContent = "The browser cannot show the plan. Upload another image.");
  const table = new LiveTable(
    ["Place", "Emergencies", "Not confirmed"],
    (/** @type {Place} */ place) => place.name,
    ({ name, senders, missingCount, missingNames }) => [
      createButton(name, () => selectPlace(name), "link"),
      senders.length > 0 && createElement("strong", "error", joinNames(senders, senders.length)),
      missingCount > 0 &&
        createRow(
          createBadge(missingCount.toLocaleString(), "warning"),
          joinNames(missingNames, missingCount),
        ),
    ],
    "Nobody has an open emergency here, or is missing in an evacuation.",
  );
  let [imageVersion, rowCount] = [/** @type {number | null} */ (null), MAX_ROW_COUNT];
  let /** @type {Place[]} */ affected = [];
  const moreButton = createButton("Show more places", () => renderRows(rowCount + MAX_ROW_COUNT));
  /** @param {number} count */
  function renderRows(count) {
    rowCount = count;
    table.renderItems(affected.slice(0, count));
    moreButton.hidden = affected.length <= count;
  }

  /** @param {number | null} version */
  async function loadImage(version) {
    [imageVersion, plan.hidden, imageError.textContent] = [version, true, ""];
    if (version === null) return;
    try {
      const url = await fetchImageUrl(site);
      if (version === imageVersion) image.src = url;
    } catch (error) {
      // The next poll tries again.
      [imageVersion, imageError.textContent] = [null, `The plan was not loaded. ${formatError(error)}`];
    }
  }
  /**
   * @param {SiteAssets | null} assets
   * @param {import("./roll_call_stream.js").RollCall} rollCall
   */
  function renderPlaces(assets, rollCall) {
    if (assets && assets.image_version !== imageVersion) loadImage(assets.image_version);
    const places = listPlaces(site, assets?.places ?? {}, rollCall);
    markers.renderItems(places.filter((place) => place.point));
    const references = Object.values(assets?.places ?? {}).flatMap((point) =>
      point?.length === 4 ? [point] : [],
    );
    pins.renderItems(listPins(site, fitProjection(references, image.width / image.height), rollCall));
    affected = places.filter((place) => place.senders.length + place.missingCount > 0);
    renderRows(rowCount);
  }
  const element = createPanel("Places", imageError, plan, table.element, createRow(moreButton));
  return { element, image, renderPlaces };
}
