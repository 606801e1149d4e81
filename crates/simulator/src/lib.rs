//! Runs scenarios in virtual time.
