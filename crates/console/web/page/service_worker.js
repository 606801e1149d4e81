// Stores the page's files, so that it starts while the relay that served it is down. The relay prepends
// `self.release`, whose version makes a browser install this script again.
//
// Each installation fills a cache of its own. The oldest cache answers, and only a navigation deletes
// caches, so a running page never loads a file of another version.

const scope = /** @type {any} */ (self);

async function storeRelease() {
  const name = crypto.randomUUID();
  try {
    // It stores all files or none.
    await (await caches.open(name)).addAll(scope.release.paths);
  } catch (error) {
    await caches.delete(name);
    throw error;
  }
  await scope.skipWaiting();
}

async function deleteOldReleases() {
  let hasNewerRelease = false;
  for (const cacheName of (await caches.keys()).reverse()) {
    if (hasNewerRelease) await caches.delete(cacheName);
    else hasNewerRelease = !!(await caches.match("/", { cacheName }));
  }
}

/** @param {Request} request */
async function findResponse(request) {
  if (request.mode === "navigate") await deleteOldReleases();
  return (await caches.match(request, { ignoreSearch: true })) ?? fetch(request);
}

/** @typedef {{request: Request} & Record<"waitUntil" | "respondWith", (result: Promise<unknown>) => void>} WorkerEvent */
/** @type {Record<string, (event: WorkerEvent) => unknown>} */
const LISTENERS = {
  install: (event) => event.waitUntil(storeRelease()),
  activate: (event) => event.waitUntil(scope.clients.claim()),
  fetch(event) {
    const { origin, pathname } = new URL(event.request.url);
    if (origin === location.origin && event.request.method === "GET" && pathname !== "/gateway")
      event.respondWith(findResponse(event.request));
  },
};
for (const [type, listener] of Object.entries(LISTENERS)) scope.addEventListener(type, listener);
