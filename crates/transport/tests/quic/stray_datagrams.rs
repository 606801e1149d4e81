use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::link::{HEADSET, Link};

#[test]
fn stray_datagrams_of_any_size_leave_connections_open() {
    let mut link = Link::with_connected_client(HEADSET);
    let mut random = SmallRng::seed_from_u64(1);
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    for size in (0..=2048).chain([1316; 1000]).chain([9000, 65_507]) {
        for end in [&mut link.client, &mut link.server] {
            let mut datagram: Vec<u8> = (0..size).map(|_| random.random()).collect();
            end.transport.handle_datagram(link.now, ([192, 0, 2, 9], 5004).into(), &mut datagram);
            while end.transport.poll_transmit(link.now, &mut buffer).is_some() {}
        }
        // Stateless resets are rate-limited, so each datagram needs its own interval.
        link.run_for(std::time::Duration::from_millis(25));
    }
    link.measure_downlink(100);
}
