//! The control node state machine, without I/O.
