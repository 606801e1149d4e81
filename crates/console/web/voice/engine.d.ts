// The module that `tools/build-wasm.sh` builds from `crates/browser`, which documents it.

export interface Host {
  sendFragment(relay: string, fragment: Uint8Array): void;
  publishEvent(json: string): void;
  writeState(state: Uint8Array): void;
  writeEvacuationMessage(message: Uint8Array): void;
  writeGrant(grantJson: string): void;
}

export interface Signer {
  signMessage(message: Uint8Array): Uint8Array;
}

export class DeviceKey {
  static fromSigner(publicKey: Uint8Array, signer: Signer): DeviceKey;
  getCertificateRequest(): string;
}

export class BrowserHeadset {
  constructor(nowMs: number, host: Host, key: DeviceKey, grantJson: string, state?: Uint8Array);
  updateGrant(nowMs: number, key: DeviceKey, grantJson: string): void;
  restoreEvacuationMessage(message: Uint8Array): void;
  setLatencies(inputLatencyMs: number, outputLatencyMs: number): void;
  handleFragment(nowMs: number, relay: string, fragment: Uint8Array): void;
  captureAudio(nowMs: number, samples: Float32Array): void;
  renderAudio(nowMs: number, samples: Float32Array): void;
  executeCommand(nowMs: number, command: string): void;
  startCheck(key: DeviceKey): string;
  finishCheck(nowMs: number, key: DeviceKey, answerJson: string): boolean;
  finishStateWrite(nowMs: number, isStored: boolean): void;
}

export default function initializeModule(): Promise<unknown>;
