//! Snapshots, changes and view updates.
#![no_main]

use prost::Message;
use quayvox_routing::{Change, Lineage, Snapshot, View, ViewUpdate};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(snapshot) = Snapshot::decode(bytes) {
        assert!(snapshot.users.keys().all(|id| snapshot.build_view(*id).is_some()));
    }
    if let Ok(change) = Change::decode(bytes)
        && let Ok(applied) = Snapshot::new(Lineage(1)).apply_change(&change)
    {
        assert_eq!(Snapshot::decode(&applied.snapshot.encode()).unwrap(), applied.snapshot);
    }
    if let Ok(update) = ViewUpdate::decode(bytes) {
        let base = update.get_base_revision().map(|revision| View { revision, ..View::default() });
        if let Ok(view) = View::apply_update(base.as_ref(), &update) {
            let _ = view.diff(None);
        }
    }
});
