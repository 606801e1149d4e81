//! Scenario files; `scenarios/` is a good corpus.
#![no_main]

use quayvox_harness::Scenario;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(scenario) = Scenario::parse(text, &[]) {
        assert_eq!(Scenario::parse(&scenario.to_toml(), &[]).unwrap(), scenario);
    }
});
