//! Runs scenarios on real processes and sockets.
