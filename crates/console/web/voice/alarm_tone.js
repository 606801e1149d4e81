// The alarm of a page whose engine cannot sound its own.

export const TONE_INTERVAL_MS = 3000;
const NOTE_FREQUENCIES = [660, 520, 400];
const NOTE_DURATION_S = 0.18;
const TONE_GAIN = 0.4;

/** @param {AudioContext} audio */
export function playTone(audio) {
  if (navigator.userActivation.hasBeenActive) audio.resume();
  else if (audio.state !== "running") return;
  const oscillator = new OscillatorNode(audio, { type: "triangle" });
  NOTE_FREQUENCIES.forEach((frequency, index) =>
    oscillator.frequency.setValueAtTime(frequency, audio.currentTime + index * NOTE_DURATION_S),
  );
  oscillator.connect(new GainNode(audio, { gain: TONE_GAIN })).connect(audio.destination);
  oscillator.start();
  oscillator.stop(audio.currentTime + NOTE_FREQUENCIES.length * NOTE_DURATION_S);
}
