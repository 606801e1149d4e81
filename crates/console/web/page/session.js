// The headset that the screen shows, across restarts of its Worker.

import { HeldControls } from "../voice/held_controls.js";

/** For this long after a start, a missing link or device is no alarm. */
const START_TIMEOUT_MS = 8000;

export const session = {
  client: /** @type {import("./client.js").PageClient | undefined} */ (undefined),
  startedAt: 0,
  /** The dispatcher who acknowledged this headset's emergency, until the worker dismisses that. */
  acknowledgedBy: "",
  /** The name under which this headset raised its last emergency. */
  emergencySender: "",
};

export const getStatus = () => (session.client?.isResponding() ? session.client.status : undefined);

export const isStarting = () => performance.now() - session.startedAt < START_TIMEOUT_MS;

/** @type {(command: string) => void} */
export const sendCommand = (command) => session.client?.sendCommand(command);

export const talkControls = new HeldControls(sendCommand, () => !!session.client);
