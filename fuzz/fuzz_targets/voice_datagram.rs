//! Headers and decrypted records of voice datagrams.
#![no_main]

use quayvox_protocol::datagram::{Header, HeaderCodec, LineProbe, Records, SupervisionRecord};
use quayvox_protocol::trunk::{EncapsulatedDatagram, Feedback, Heartbeat, Routing};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = Header::parse(bytes);
    let _ = (LineProbe::parse(bytes), Feedback::parse(bytes));
    let _ = Routing::from_records(Records::new(bytes));
    let _ = EncapsulatedDatagram::from_records(Records::new(bytes));
    let _ = Heartbeat::parse(bytes);
    let mut codec = HeaderCodec::new(0);
    codec.read_acknowledgements(bytes);
    HeaderCodec::FRAME_KINDS.for_each(|kind| _ = codec.read_frame(kind, bytes));
    let _ = SupervisionRecord::parse(bytes);
    assert!(Records::new(bytes).take(bytes.len() + 1).count() <= bytes.len());
});
