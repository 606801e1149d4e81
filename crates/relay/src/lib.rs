//! The relay state machines, without I/O.
