// The page's stored copy: its first download, its updates, and its icon on the home screen.

const UPDATE_INTERVAL_MS = 3_600_000;

/** @type {ServiceWorkerRegistration | undefined} */
let registration;
let isUpdateStored = false;
/** @type {(Event & {prompt(): Promise<unknown>}) | undefined} */
let installPrompt;

/**
 * Resolves once the page has a stored copy, or cannot get one. The voice module then loads from that
 * copy, so a first visit downloads it once.
 */
export async function prepareStoredCopy() {
  const { serviceWorker } = navigator;
  if (!serviceWorker) return;
  const claim = new Promise((resolve) => serviceWorker.addEventListener("controllerchange", resolve));
  try {
    registration =
      (await serviceWorker.getRegistration()) ?? (await serviceWorker.register("/service_worker.js"));
  } catch (error) {
    return console.warn("the page has no stored copy:", error);
  }
  const { active, installing } = registration;
  if (!active && installing) {
    const failure = new Promise((resolve) =>
      installing.addEventListener("statechange", () => installing.state === "redundant" && resolve(null)),
    );
    await Promise.race([claim, failure]);
  }
  if (serviceWorker.controller)
    serviceWorker.addEventListener("controllerchange", () => (isUpdateStored = true));
  setInterval(() => registration?.update().catch(() => {}), UPDATE_INTERVAL_MS);
}

/** A reload then starts the new version. */
export const hasUpdate = () => isUpdateStored;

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
