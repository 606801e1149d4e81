//! The headset engine, without I/O.
