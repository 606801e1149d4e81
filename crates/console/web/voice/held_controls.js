// The talk controls that are down. Whenever the page might miss a release, it releases.

export class HeldControls {
  /** @type {Set<string>} */
  controls = new Set();
  #sendCommand;
  #admitPress;

  /**
   * @param {(command: string) => void} sendCommand
   * @param {() => boolean} admitPress
   */
  constructor(sendCommand, admitPress) {
    this.#sendCommand = sendCommand;
    this.#admitPress = admitPress;
  }

  /**
   * @param {string} control
   * @param {boolean} isDown
   */
  setState(control, isDown) {
    if (isDown && !this.#admitPress()) return;
    const wasPressed = this.controls.size > 0;
    if (isDown) this.controls.add(control);
    else this.controls.delete(control);
    if (wasPressed !== this.controls.size > 0) this.#sendCommand(wasPressed ? "release" : "press");
  }

  releaseAll() {
    this.controls.forEach((control) => this.setState(control, false));
  }

  /** @param {HTMLElement} button */
  attachButton(button) {
    button.classList.add("talk-button");
    button.oncontextmenu = (event) => event.preventDefault();
    button.onpointerdown = ({ button: buttonIndex, pointerId }) => {
      if (buttonIndex !== 0) return;
      button.setPointerCapture(pointerId);
      this.setState(`Pointer ${pointerId}`, true);
    };
  }

  listenForReleases() {
    const options = { capture: true };
    /** @type {(event: PointerEvent) => void} */
    const releasePointer = ({ pointerId }) => this.setState(`Pointer ${pointerId}`, false);
    /** @param {KeyboardEvent} event */
    const releaseKey = ({ code, key }) => {
      this.setState(code, false);
      // macOS reports no other key's release while Command is down.
      if (key === "Meta") this.releaseAll();
    };
    addEventListener("keyup", releaseKey, options);
    addEventListener("pointerup", releasePointer, options);
    addEventListener("pointercancel", releasePointer, options);
    addEventListener("lostpointercapture", releasePointer, options);
    addEventListener("pointermove", (event) => event.buttons & 1 || releasePointer(event), options);
    addEventListener("contextmenu", (event) => event.defaultPrevented || this.releaseAll());
    for (const type of ["blur", "pagehide", "visibilitychange"])
      addEventListener(type, () => this.releaseAll());
  }
}
