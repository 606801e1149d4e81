// The phone's battery, and its position. The position is read only while it is needed.

import { getStatus, sendCommand } from "./session.js";

/** @type {{level: number} | undefined} */
let battery;
/** @type {PermissionStatus | undefined} */
let positionPermission;
/** @type {number | undefined} */
let positionWatch;

/** @type {any} */ (navigator).getBattery?.().then(
  (/** @type {typeof battery} */ manager) => (battery = manager),
  () => {},
);
navigator.permissions?.query({ name: "geolocation" }).then(
  (status) => (positionPermission = status),
  () => {},
);

/** The browser's prompt would otherwise appear in the middle of an emergency. */
export const needsPositionPermission = () => positionPermission?.state === "prompt";

/** The fix is discarded. */
export const requestPositionPermission = () => navigator.geolocation.getCurrentPosition(() => {});

export const isSharingPosition = () => positionWatch !== undefined && positionPermission?.state === "granted";

export function updateSensors() {
  const status = getStatus();
  const percent = battery && Math.round(battery.level * 100);
  if (status && percent !== undefined && percent !== status.battery_percent)
    sendCommand(`battery ${percent}`);
  if (status?.own_emergency || status?.evacuation) {
    positionWatch ??= navigator.geolocation?.watchPosition(
      ({ coords }) =>
        sendCommand(
          `position ${coords.latitude.toFixed(7)} ${coords.longitude.toFixed(7)} ${Math.ceil(coords.accuracy)}`,
        ),
      null,
      { enableHighAccuracy: true },
    );
  } else if (positionWatch !== undefined) {
    navigator.geolocation.clearWatch(positionWatch);
    positionWatch = undefined;
  }
}
