// The other end of `signer.js`.

/** @type {CryptoKey} */
let signingKey;

onmessage = async ({ data: { key, message, signature, isDone } }) => {
  signingKey ??= key;
  if (key) return postMessage("ready");
  signature.set(
    new Uint8Array(await crypto.subtle.sign({ name: "ECDSA", hash: "SHA-256" }, signingKey, message)),
  );
  Atomics.store(isDone, 0, 1);
  Atomics.notify(isDone, 0);
};
