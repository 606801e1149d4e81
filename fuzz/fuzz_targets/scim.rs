//! SCIM filters and request bodies.
#![no_main]

use quayvox_roster::scim::{Filter, UserResource};

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = Filter::parse(text);
    if let Ok(body) = serde_json::from_str(text) {
        let _ = UserResource::from_body(&body).unwrap_or_default().apply_patch(&body);
    }
});
