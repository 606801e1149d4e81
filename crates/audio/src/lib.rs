//! Codec, jitter buffer, drift control and mixer.
