//! Backups, which are the control group's encoded state. The input lacks the checksum.
#![no_main]

use quayvox_control::State;
use ring::digest::{SHA256, digest};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(mut state) = State::decode(&[bytes, digest(&SHA256, bytes).as_ref()].concat()) else {
        return;
    };
    for record in state.audit.iter().take(4) {
        state.rebuild_revision(record.get_revision());
    }
    state.trim_audit(0);
    State::decode(&state.encode()).unwrap();
});
