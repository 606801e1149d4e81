//! I/O that all processes share: clock, certificates, configuration, QUIC, sockets and disk.
