//! Configuration, credentials, tokens, times and headset commands.
#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = quayvox_node::NodeConfig::from_toml(text, "/".as_ref());
    let _ = quayvox_node::Credentials::from_json(text);
    let _ = quayvox_node::pki::parse_identity(text);
    let _ = quayvox_api::parse_time(text, Some("Europe/Copenhagen"));
    let _ = text.parse::<quayvox_api::EnrolmentToken>();
    let _ = text.parse::<quayvox_client::Command>();
    let _ = text.parse::<quayvox_client::ButtonBinding>();
});
