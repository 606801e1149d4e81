// The page's stored copy: its first download, its updates, and its icon on the home screen.

const UPDATE_INTERVAL_MS = 3_600_000;
const ACTIVATION_TIMEOUT_MS = 3000;

/** @type {ServiceWorkerRegistration | undefined} */
let registration;
/** @type {(Event & {prompt(): Promise<unknown>}) | undefined} */
let installPrompt;

/**
 * Resolves once the stored copy is the newest that this browser has, or has failed. The voice module
 * then loads from that copy, so a first visit downloads it once.
 */
export async function prepareStoredCopy() {
  const { serviceWorker } = navigator;
  if (!serviceWorker) return;
  const controllerChange = new Promise((resolve) =>
    serviceWorker.addEventListener("controllerchange", resolve),
  );
  try {
    registration =
      (await serviceWorker.getRegistration()) ?? (await serviceWorker.register("/service_worker.js"));
  } catch (error) {
    return console.warn("the page has no stored copy:", error);
  }
  setInterval(() => registration?.update().catch(() => {}), UPDATE_INTERVAL_MS);
  const { active, installing, waiting } = registration ?? {};
  if (active && waiting) {
    waiting.postMessage("activate");
    const timeout = new Promise((resolve) => setTimeout(resolve, ACTIVATION_TIMEOUT_MS));
    if (await Promise.race([controllerChange, timeout])) await new Promise(() => location.reload());
  } else if (!active && installing) {
    const failure = new Promise((resolve) =>
      installing.addEventListener("statechange", () => installing.state === "redundant" && resolve(null)),
    );
    await Promise.race([controllerChange, failure]);
  }
}

/** A reload then starts the new version. */
export const hasUpdate = () => !!(registration?.active && registration.waiting);

export const hasStoredCopy = () => !!registration?.active;

export const canInstall = () => !!installPrompt;

export function installPage() {
  installPrompt?.prompt();
  installPrompt = undefined;
}

addEventListener("beforeinstallprompt", (event) => {
  // The browser's own banner would cover the emergency button.
  event.preventDefault();
  installPrompt = /** @type {typeof installPrompt} */ (event);
});
