// In the Worker: signs with the page's non-extractable key. TLS needs a signature at once, and Web Crypto
// gives a promise, so a second Worker signs while this one waits on shared memory.

const SIGNATURE_SIZE = 64;
/** A signature takes about a millisecond. After a timeout, only that handshake fails. */
const SIGNATURE_TIMEOUT_MS = 500;

/**
 * @param {CryptoKey} key
 * @returns {Promise<import("../voice/engine.js").Signer>}
 */
export async function startSigner(key) {
  const worker = new Worker("/page/signer_worker.js");
  await new Promise((resolve, reject) => {
    worker.onmessage = resolve;
    worker.onerror = () => reject(new Error("the signer did not load"));
    worker.postMessage({ key });
  });
  return {
    signMessage(message) {
      const buffer = new SharedArrayBuffer(SIGNATURE_SIZE + Int32Array.BYTES_PER_ELEMENT);
      const [signature, isDone] = [
        new Uint8Array(buffer, 0, SIGNATURE_SIZE),
        new Int32Array(buffer, SIGNATURE_SIZE),
      ];
      worker.postMessage({ message, signature, isDone });
      const hasTimedOut = Atomics.wait(isDone, 0, 0, SIGNATURE_TIMEOUT_MS) === "timed-out";
      return hasTimedOut ? new Uint8Array() : signature.slice();
    },
  };
}
