//! Staging messages, at a node that has offered a payload and was offered the same one.
#![no_main]

use bytes::Bytes;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, TransportCommand, TransportEvent};
use quayvox_staging::{Payload, Staging, StagingEvent};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut staging, now, connection) =
        (Staging::default(), LocalTime::MIN_START, ConnectionId(1));
    let payload = Payload::new(Bytes::from(vec![7; 200]));
    let id = payload.get_id();
    staging.insert_payload(now, payload);
    staging.offer_payload(now, id, connection, 1);
    let Some(TransportCommand::SendBulk { message: offer, .. }) = staging.poll_command() else {
        panic!("expected an offer");
    };
    // Each message gets the envelope and the payload's id, which a fuzzer would never guess.
    let id_field = &offer[4..22];
    let bodies = bytes.split(|byte| *byte == b'\n').filter(|body| body.len() < 100);
    let messages = bodies.map(|body| {
        Bytes::from([&offer[..3], &[(id_field.len() + body.len()) as u8], id_field, body].concat())
    });
    for message in [offer.clone()].into_iter().chain(messages) {
        staging.filter_event(now, TransportEvent::Message { connection, message }, |_| true);
        staging.handle_tick(now);
        while let Some(StagingEvent::Received(id, compressed)) = staging.poll_event() {
            Payload::decompress(id, compressed);
        }
    }
});
