// The module that `tools/build-wasm.sh` builds from `crates/browser`, which documents it.

export interface Host {
  sendFragment(relay: string, fragment: Uint8Array): void;
  publishEvent(json: string): void;
  writeState(state: Uint8Array): void;
}

export class DeviceKey {
  getCertificateRequest(): string;
}

export class BrowserHeadset {
  constructor(nowMs: number, host: Host, key: DeviceKey, grantJson: string, state?: Uint8Array);
  updateGrant(nowMs: number, key: DeviceKey, grantJson: string): void;
  setLatencies(inputLatencyMs: number, outputLatencyMs: number): void;
  handleFragment(nowMs: number, relay: string, fragment: Uint8Array): void;
  captureAudio(nowMs: number, samples: Float32Array): void;
  renderAudio(nowMs: number, samples: Float32Array): void;
  executeCommand(nowMs: number, command: string): void;
  finishStateWrite(nowMs: number, isStored: boolean): void;
}

export default function initializeModule(): Promise<unknown>;
