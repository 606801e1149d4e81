//! Messages between control nodes and relays.
