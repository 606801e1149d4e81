//! A relay's WebTransport endpoint: raw datagrams, a request, or a tunnel's fragments.
#![no_main]

#[path = "../../crates/gateway/tests/gateway/testbed.rs"]
mod testbed;

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_transport::quic::tunnel::TUNNEL_PATH;
use testbed::{Testbed, encode_request};

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Vec<u8>>)| {
    let ((layer, inputs), mut testbed) = (input, Testbed::new());
    let mut client = testbed.create_client(1, 1);
    if layer % 3 == 0 {
        return testbed.send_request(&mut client, &inputs.concat());
    }
    testbed.send_request(&mut client, &encode_request(TUNNEL_PATH));
    for bytes in inputs.iter().take(64) {
        if layer % 3 == 1 {
            testbed.gateway.handle_browser_datagram(testbed.now, client.address, bytes);
        } else {
            testbed.send_datagram(&mut client, bytes);
        }
    }
    testbed.send_datagram(&mut client, &[0, 0, 7]);
    assert_eq!(testbed.relayed.last().expect("the tunnel survives").1, [7]);
    assert!(testbed.relayed.iter().all(|(_, datagram)| datagram.len() <= MAX_DATAGRAM_SIZE));
});
