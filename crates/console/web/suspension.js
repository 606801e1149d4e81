// Asks the browser not to suspend this page, which could then neither play speech nor sound an alarm.

/** @type {Promise<WakeLockSentinel | void> | undefined} */
let screenLock;

/** Browsers count a held Web Lock as a reason not to freeze or discard a hidden page. */
export function holdPageLock() {
  navigator.locks
    ?.request("quayvox-console", { mode: "shared" }, () => new Promise(() => {}))
    .catch(() => {});
}

/**
 * Keeps a phone's screen from locking by itself. The browser releases the lock of a hidden page.
 * @param {boolean} isNeeded
 */
export function updateScreenLock(isNeeded) {
  if (isNeeded && !document.hidden) {
    screenLock ??= navigator.wakeLock?.request("screen").catch(() => {});
  } else {
    screenLock?.then((lock) => lock?.release());
    screenLock = undefined;
  }
}
