//! Records and messages between relays.
