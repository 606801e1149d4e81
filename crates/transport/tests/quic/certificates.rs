use std::time::{Duration, SystemTime};

use quayvox_protocol::transport::Identity;
use quayvox_transport::QuicTransport;
use quayvox_transport::pki::{CertificateAuthority, SigningRequest, Subject, TlsCredentials};

use crate::link::{CONTROL, HEADSET, Link, RELAY, issue_credentials};

fn issue_expired_credentials(
    authority: &CertificateAuthority,
    identity: Identity,
) -> TlsCredentials {
    let expires_at = SystemTime::now() - Duration::from_secs(60);
    authority.issue_credentials(&Subject { identity, expires_at }).unwrap()
}

#[track_caller]
fn assert_refused(link: &mut Link, peer: Identity, expected_reason: &str) {
    let reason = link.connect(peer).unwrap_err();
    assert!(reason.contains(expected_reason), "unexpected reason: {reason}");
    link.run_for(Duration::from_secs(10));
    let statistics = link.server.transport.get_statistics();
    assert_eq!((statistics.completed_handshakes, statistics.connection_count), (0, 0));
    assert!(statistics.failed_handshakes > 0);
}

#[test]
fn reports_identities_and_complementary_voice_keys() {
    let link = Link::with_connected_client(HEADSET);
    let (_, server_identity, client_keys) = link.client.session.unwrap();
    let (_, client_identity, server_keys) = link.server.session.unwrap();
    assert_eq!((server_identity, client_identity), (RELAY, HEADSET));
    assert_eq!((client_keys.send, client_keys.receive), (server_keys.receive, server_keys.send));
    assert_ne!(client_keys.send, client_keys.receive);
}

#[test]
fn accepts_certificate_issued_for_signing_request() {
    let generated = CertificateAuthority::generate().unwrap();
    let ca_certificate = generated.get_certificate().to_owned();
    let loaded = CertificateAuthority::from_pem(&ca_certificate, &generated.export_private_key());
    let SigningRequest { private_key, request } = SigningRequest::generate().unwrap();
    let certificate = loaded.unwrap().sign_request(&request, &Subject::new(HEADSET)).unwrap();
    let client = TlsCredentials { ca_certificate, certificate, private_key };
    assert!(Link::new(client, issue_credentials(&generated, RELAY)).connect(RELAY).is_ok());
}

#[test]
fn refuses_expired_client_certificate() {
    let authority = CertificateAuthority::generate().unwrap();
    let client = issue_expired_credentials(&authority, HEADSET);
    let mut link = Link::new(client, issue_credentials(&authority, RELAY));
    assert_refused(&mut link, RELAY, "the local certificate has expired");
}

#[test]
fn refuses_expired_server_certificate_until_it_is_renewed() {
    let authority = CertificateAuthority::generate().unwrap();
    let server = issue_expired_credentials(&authority, RELAY);
    let mut link = Link::new(issue_credentials(&authority, HEADSET), server);
    assert_refused(&mut link, RELAY, "the peer's certificate has expired");
    link.server.transport.set_credentials(&issue_credentials(&authority, RELAY)).unwrap();
    assert!(link.connect(RELAY).is_ok());
}

#[test]
fn refuses_certificates_of_another_cluster() {
    let [authority, foreign] = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
    let server = issue_credentials(&authority, RELAY);
    let mut client = issue_credentials(&foreign, HEADSET);
    let mut link = Link::new(client.clone(), server.clone());
    assert_refused(&mut link, RELAY, "the peer's certificate is from another cluster");
    client.ca_certificate = server.ca_certificate.clone();
    let mut link = Link::new(client, server);
    assert_refused(&mut link, RELAY, "the local certificate is from another cluster");
}

#[test]
fn refuses_server_with_another_identity() {
    assert_refused(&mut Link::with_client(HEADSET), CONTROL, "control-2");
}

#[test]
fn refuses_https_certificate_that_names_a_relay() {
    let authority = CertificateAuthority::generate().unwrap();
    let credentials = authority.issue_https_credentials(
        vec!["relay-1.quayvox.internal".into()],
        std::time::SystemTime::now(),
    );
    assert!(credentials.unwrap().parse_subject().is_err());
}

#[test]
fn negotiates_common_protocol_version_or_refuses() {
    let mut link = Link::with_client(HEADSET);
    let set_client_versions = |link: &mut Link, versions| {
        link.client.transport =
            QuicTransport::with_protocol_versions(&link.client.credentials, versions, link.now)
                .unwrap();
    };
    set_client_versions(&mut link, &[99]);
    assert_refused(&mut link, RELAY, "no common protocol version");
    set_client_versions(&mut link, &[99, 1]);
    assert!(link.connect(RELAY).is_ok());
}

#[test]
fn authority_vouches_only_for_the_hosts_of_the_trusted_root() {
    use quayvox_transport::pki::{create_crypto_provider, decode_certificate};
    let authority = CertificateAuthority::generate_for_hosts(&["192.0.2.1".into()]).unwrap();
    let console_root = authority.issue_constrained_root(&["voice.example".into()]).unwrap();
    for (host, expected) in [
        ("api.quayvox.internal", [true, true]),
        ("192.0.2.1", [true, false]),
        ("voice.example", [false, true]),
        ("mail.example", [false, false]),
        ("192.0.2.2", [false, false]),
        ("2001:db8::1", [false, false]),
    ] {
        let tls =
            authority.issue_https_credentials(vec![host.into()], std::time::SystemTime::now());
        let certificate = decode_certificate(&tls.unwrap().certificate).unwrap();
        let results = [authority.get_certificate(), &console_root].map(|root| {
            let mut roots = rustls::RootCertStore::empty();
            roots.add(decode_certificate(root).unwrap()).unwrap();
            rustls::client::verify_server_cert_signed_by_trust_anchor(
                &(&certificate).try_into().unwrap(),
                &roots,
                &[],
                rustls::pki_types::UnixTime::now(),
                create_crypto_provider().signature_verification_algorithms.all,
            )
            .is_ok()
        });
        assert_eq!(results, expected, "{host}");
    }
}

#[test]
fn reports_a_refusal_of_an_accepted_headset_at_its_next_attempt() {
    let authority = CertificateAuthority::generate().unwrap();
    let [client, server] = [HEADSET, RELAY].map(|identity| issue_credentials(&authority, identity));
    let mut link = Link::new(client, server);
    link.connect(RELAY).unwrap();
    link.measure_downlink(10);
    link.client.transport.set_credentials(&issue_expired_credentials(&authority, HEADSET)).unwrap();
    link.client.first_message = Some(vec![1]);
    link.connect(RELAY).unwrap();
    link.run_for(Duration::from_secs(1));
    assert!(link.client.session.is_none() && link.server.messages.is_empty());
    assert_eq!(link.server.transport.get_statistics().completed_handshakes, 1);
    assert!(link.connect(RELAY).unwrap_err().contains("the local certificate has expired"));
}
