//! Seeded property tests and error messages of the crate's parsers.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::LazyLock;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_node::pki::{CertificateAuthority, Subject, format_identity, parse_identity};
use quayvox_node::quic::framing::{
    MessageDecoder, OversizedMessage, encode_fragment_header, encode_header,
};
use quayvox_node::{Credentials, NodeConfig};
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, NodeId, SiteId, UserId};

const LIMIT: usize = 100;
const CONFIG: &str = "credentials = 'credentials.json'\ndata_dir = '/data'\nruntime_dir = 'run'\n";

static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| {
    let subject = Subject::new(Identity::Relay(NodeId(3)));
    let tls = CertificateAuthority::generate().unwrap().issue_credentials(&subject).unwrap();
    Credentials::new("relay", SiteId(1), Default::default(), tls)
});

fn replace_character(text: &str, index: prop::sample::Index, replacement: &str) -> String {
    let (mut text, index) = (text.to_owned(), index.index(text.len()));
    text.replace_range(index..=index, replacement);
    text
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn decodes_messages_at_any_chunk_size(
        messages in vec(vec(any::<u8>(), 0..=LIMIT), 0..8),
        chunk_size in 1..300usize,
    ) {
        let mut stream = Vec::new();
        for message in &messages {
            stream.extend(encode_header(message.len(), LIMIT).unwrap());
            stream.extend(message);
        }
        let (mut decoder, mut decoded) = (MessageDecoder::default(), Vec::new());
        for chunk in stream.chunks(chunk_size) {
            decoder.push_bytes(chunk);
            decoded.extend(std::iter::from_fn(|| decoder.pop_message(LIMIT).unwrap()));
        }
        prop_assert_eq!(decoded, messages);
    }

    #[test]
    fn refuses_oversized_message_at_its_header(size in LIMIT + 1..=i32::MAX as usize) {
        let mut decoder = MessageDecoder::default();
        decoder.push_bytes(&encode_header(size, usize::MAX).unwrap());
        prop_assert_eq!(decoder.pop_message(LIMIT), Err(OversizedMessage { size, limit: LIMIT }));
    }

    #[test]
    fn reassembles_fragments_around_other_messages_up_to_the_limit(
        fragments in vec(vec(any::<u8>(), 0..=LIMIT / 2), 1..5),
    ) {
        let (mut decoder, mut size) = (MessageDecoder::default(), 0);
        for (index, fragment) in fragments.iter().enumerate() {
            let is_last = index + 1 == fragments.len();
            decoder.push_bytes(&[&encode_header(1, LIMIT).unwrap()[..], b"x"].concat());
            decoder.push_bytes(&encode_fragment_header(fragment.len(), is_last));
            decoder.push_bytes(fragment);
            prop_assert_eq!(decoder.pop_message(LIMIT), Ok(Some(b"x"[..].into())));
            size += fragment.len();
            if size > LIMIT {
                prop_assert_eq!(decoder.pop_message(LIMIT), Err(OversizedMessage { size, limit: LIMIT }));
                break;
            }
            prop_assert_eq!(decoder.pop_message(LIMIT), Ok(is_last.then(|| fragments.concat().into())));
        }
    }

    #[test]
    fn parses_formatted_identity(first: u32, second: u32) {
        let headset = Identity::Headset { user: UserId(first), headset: HeadsetId(second) };
        for identity in [Identity::Control(NodeId(first)), Identity::Relay(NodeId(first)), headset] {
            let name = format_identity(identity);
            prop_assert_eq!(parse_identity(&name), Some(identity));
            prop_assert_eq!(parse_identity(&name[1..]), None);
        }
    }

    #[test]
    fn accepted_credentials_survive_a_round_trip(index: prop::sample::Index, edit in "[ -~]?") {
        let text = replace_character(&CREDENTIALS.to_json(), index, &edit);
        if let Ok(credentials) = Credentials::from_json(&text) {
            prop_assert_eq!(Credentials::from_json(&credentials.to_json())?.tls, credentials.tls);
        }
    }

    #[test]
    fn accepted_configuration_has_absolute_paths(index: prop::sample::Index, edit in ".{0,3}") {
        let text = replace_character(CONFIG, index, &edit);
        if let Ok(config) = NodeConfig::from_toml(&text, Path::new("/etc")) {
            prop_assert!(config.credentials.is_absolute() && config.runtime_dir.is_absolute());
        }
    }
}

#[test]
fn configuration_error_names_field_and_value() {
    for line in ["lisen = '192.0.2.1:7400'", "listen = 'north'", "relay.backend = 'dpdk'"] {
        let error = NodeConfig::from_toml(&format!("{CONFIG}{line}"), Path::new("/")).unwrap_err();
        assert!(error.to_string().contains(line), "{error}");
    }
}

#[test]
fn credentials_file_is_private_and_versioned() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credentials.json");
    CREDENTIALS.save(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!format!("{:?}", Credentials::load(&path).unwrap()).contains("PRIVATE KEY"));
    let newer = CREDENTIALS.to_json().replace("\"format_version\": 1", "\"format_version\": 2");
    let error = Credentials::from_json(&newer).unwrap_err();
    assert_eq!(error.to_string(), "format_version must be 1, got 2; upgrade quayvox");
}
