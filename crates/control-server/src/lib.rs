//! The control node process: Raft shell, HTTPS API and console.
