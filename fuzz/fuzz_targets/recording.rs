//! A recorder's messages and segment files, and what a control node derives from its records.
#![no_main]

use std::io::Cursor;
use std::sync::LazyLock;

use prost::Message;
use quayvox_evidence::{assemble_bursts, find_link_outages};
use quayvox_node::Credentials;
use quayvox_node::pki::{CertificateAuthority, Subject};
use quayvox_protocol::recording::{Evidence, FromRecorder, ToRecorder};
use quayvox_protocol::transport::Identity;
use quayvox_recorder::store::{Scan, SegmentKeys};

static KEYS: LazyLock<SegmentKeys> = LazyLock::new(|| {
    let subject = Subject::new(Identity::Recorder(Default::default()));
    let tls = CertificateAuthority::generate().unwrap().issue_credentials(&subject).unwrap();
    let credentials = Credentials::new("recorder", Default::default(), Default::default(), tls);
    SegmentKeys::from_credentials(&credentials).unwrap()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = (ToRecorder::decode(bytes), FromRecorder::decode(bytes));
    let reject_section = |_| panic!("an unsigned block was accepted");
    Scan::new(&KEYS).read_segment((0, "name"), Ok(Cursor::new(bytes)), |_| true, reject_section);
    if let Ok(mut evidence) = Evidence::decode(bytes) {
        evidence.merge_coverage();
        find_link_outages(&evidence, 0);
        for burst in assemble_bursts(&evidence) {
            let missing_count: usize = burst.collect_gaps().iter().map(|gap| gap.len()).sum();
            assert_eq!(missing_count + burst.payloads.len(), burst.frame_count as usize);
        }
    }
});
