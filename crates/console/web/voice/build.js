// A binary without the voice module serves this file with the value `false`.

/** @type {boolean} */
export const HAS_VOICE_MODULE = true;
