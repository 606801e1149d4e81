// What survives a reload. IndexedDB can hold a key that no script can read.

/**
 * @typedef {object} Enrolment
 * @property {string} token Of the link, so that opening the link again resumes.
 * @property {CryptoKeyPair} keys
 * @property {string} [grant] JSON; absent until the token is redeemed.
 * @property {Uint8Array} [state] The engine's.
 */
/** @typedef {"current" | "pending"} Slot A pending enrolment keeps its key, with which a lost answer can be repeated. */
/** @typedef {{evacuationMessage: Uint8Array, certificateHashes: Record<string, string[]>}} Cache What a relay can send again. */

const STORE_NAME = "headset";

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @returns {Promise<IDBDatabase>} */
const openDatabase = () =>
  new Promise((resolve, reject) => {
    const request = indexedDB.open("quayvox-page", 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/**
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest} startRequest
 */
async function runTransaction(mode, startRequest) {
  try {
    const transaction = (await (database ??= openDatabase())).transaction(STORE_NAME, mode, {
      durability: "strict",
    });
    const request = startRequest(transaction.objectStore(STORE_NAME));
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  } catch (error) {
    // A phone may close the connection of a suspended page.
    database = undefined;
    throw error;
  }
}

/** @type {(slot: Slot) => Promise<Enrolment | undefined>} */
export const loadEnrolment = (slot) => runTransaction("readonly", (store) => store.get(slot));

/** @type {(slot: Slot, enrolment: Enrolment | undefined) => Promise<unknown>} */
export const storeEnrolment = (slot, enrolment) =>
  runTransaction("readwrite", (store) => store.put(enrolment, slot));

/**
 * Resolves to nothing after a failure too.
 * @type {<Key extends keyof Cache>(key: Key) => Promise<Cache[Key] | undefined>}
 */
export const loadCached = (key) =>
  runTransaction("readonly", (store) => store.get(key)).catch(() => undefined);

/** @type {<Key extends keyof Cache>(key: Key, value: Cache[Key]) => void} */
export const storeCached = (key, value) =>
  void runTransaction("readwrite", (store) => store.put(value, key)).catch(() => {});

/**
 * Returns the pending enrolment of `token`, which is stored.
 * @param {string} token
 */
export async function prepareEnrolment(token) {
  const pending = await loadEnrolment("pending");
  if (pending?.token === token) return pending;
  const keys = await crypto.subtle.generateKey({ name: "ECDSA", namedCurve: "P-256" }, false, ["sign"]);
  await storeEnrolment("pending", { token, keys });
  return { token, keys };
}
