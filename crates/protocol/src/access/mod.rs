//! Records and messages between a headset and a relay.
