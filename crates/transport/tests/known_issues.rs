//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use quayvox_protocol::transport::Identity;
use quayvox_routing::{NodeId, SiteId};
use quayvox_transport::Credentials;
use quayvox_transport::pki::{CertificateAuthority, Subject};

#[test]
#[should_panic(expected = "known issue:")]
fn a_flipped_bit_in_the_site_of_a_credentials_file_is_detected() {
    let subject = Subject::new(Identity::Relay(NodeId(1)));
    let tls = CertificateAuthority::generate().unwrap().issue_credentials(&subject).unwrap();
    let text = Credentials::new("relay", SiteId(0), Default::default(), tls).to_json();
    let damaged_text = text.replace("\"site\": 0", "\"site\": 1");
    assert!(damaged_text != text && Credentials::from_json(&text).is_ok());
    assert!(Credentials::from_json(&damaged_text).is_err(), "known issue: site 1 is accepted");
}
