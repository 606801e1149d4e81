// Keeps one version of the page's files, so that it starts while the relay that served it is down.
// The relay prepends `self.release`.

const scope = /** @type {any} */ (self);
/** @type {{version: string, paths: string[]}} */
const { version, paths } = scope.release;

async function deleteOtherVersions() {
  for (const name of await caches.keys()) if (name !== version) await caches.delete(name);
  await scope.clients.claim();
}

/** @param {Request} request */
async function findResponse(request) {
  return (await caches.match(request, { cacheName: version, ignoreSearch: true })) ?? fetch(request);
}

/** @typedef {{request: Request} & Record<"waitUntil" | "respondWith", (result: Promise<unknown>) => void>} WorkerEvent */
/** @type {Record<string, (event: WorkerEvent) => unknown>} */
const LISTENERS = {
  install: (event) => event.waitUntil(caches.open(version).then((cache) => cache.addAll(paths))),
  activate: (event) => event.waitUntil(deleteOtherVersions()),
  message: () => scope.skipWaiting(),
  fetch(event) {
    const { origin, pathname } = new URL(event.request.url);
    if (origin === location.origin && paths.includes(pathname))
      event.respondWith(findResponse(event.request));
  },
};
for (const [type, listener] of Object.entries(LISTENERS)) scope.addEventListener(type, listener);
