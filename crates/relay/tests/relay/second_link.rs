use quayvox_protocol::datagram::*;
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE};
use quayvox_routing::{NodeId, Operation};

use crate::support::Cluster;

const CELLULAR_PORT: u16 = 500;
const OTHER_PORT: u16 = 501;

/// One link of headset 1, which hears headset 0.
struct Fixture {
    cluster: Cluster,
    link: Link,
}

#[derive(Debug, PartialEq)]
enum Reply {
    Challenge(u64),
    Frame(u32),
}

impl Fixture {
    fn start(index: LinkIndex) -> Self {
        let mut cluster = Cluster::start(1, 1, &[("a", &[1]), ("a", &[1])]);
        let links = &mut cluster.headsets[1].links;
        let link = match index {
            LinkIndex::First => links.remove(&NodeId(1)).unwrap(),
            LinkIndex::Second => links[&NodeId(1)].derive_second_link(),
        };
        Self { link, cluster }
    }

    /// Sends `record` from `port`, and returns each reply with its destination port.
    fn exchange_record(&mut self, port: u16, record: Record<'_>) -> Vec<(u16, Reply)> {
        let (now, mut buffer, mut replies) = (self.cluster.now, [0; MAX_DATAGRAM_SIZE], Vec::new());
        let mut writer = DatagramWriter::new(&mut buffer);
        writer.push(&record);
        let (length, relay) = (self.link.seal(now, writer), self.cluster.get_relay(1));
        relay.handle_datagram(now, ([127, 0, 0, 1], port).into(), &mut buffer[..length]);
        while let Some(transmit) = relay.poll_transmit(now, &mut buffer) {
            let opened = self.link.open(now, &mut buffer[..transmit.length]).unwrap();
            for record in opened.records {
                let reply = match record.unwrap() {
                    Record::Challenge => Reply::Challenge(opened.sent_at.0),
                    Record::Frame(frame) => Reply::Frame(frame.stamp.sequence),
                    _ => continue,
                };
                replies.push((transmit.destination.port(), reply));
            }
        }
        // The first link's earlier address remains proved.
        replies.retain(|(port, _)| [CELLULAR_PORT, OTHER_PORT].contains(port));
        replies
    }

    /// Asserts that a challenge to `port` is the only reply to `record`, and returns its token.
    #[track_caller]
    fn expect_challenge(&mut self, port: u16, record: Record<'_>) -> u64 {
        match self.exchange_record(port, record)[..] {
            [(destination, Reply::Challenge(token))] if destination == port => token,
            ref replies => panic!("expected one challenge to port {port}, got {replies:?}"),
        }
    }
}

fn create_proof(token: u64) -> Record<'static> {
    Record::Clock(ClockEcho { sent_at_micros: token, received_at_micros: 0 })
}

#[test]
fn sends_frames_only_to_a_proved_address() {
    LinkIndex::ALL.into_iter().for_each(assert_address_needs_proof);
}

fn assert_address_needs_proof(link: LinkIndex) {
    let mut fixture = Fixture::start(link);
    let id = fixture.cluster.send_frames(0, 1)[0].get_id();
    let token = fixture.expect_challenge(CELLULAR_PORT, Record::Nack(id));
    fixture.expect_challenge(CELLULAR_PORT, create_proof(token ^ 1));
    // The active link's NACK is answered after the proof.
    let expected = (link == LinkIndex::First).then_some((CELLULAR_PORT, Reply::Frame(id.sequence)));
    assert_eq!(fixture.exchange_record(CELLULAR_PORT, create_proof(token)), expected.as_slice());

    let other_token = fixture.expect_challenge(OTHER_PORT, create_proof(token));
    let mut replies = fixture.exchange_record(OTHER_PORT, Record::Nack(id));
    replies.retain(|(port, _)| *port == OTHER_PORT);
    assert_eq!(replies, [(OTHER_PORT, Reply::Challenge(other_token))]);
    assert_eq!(
        fixture.exchange_record(CELLULAR_PORT, Record::Nack(id)),
        [(CELLULAR_PORT, Reply::Frame(id.sequence))]
    );
    fixture.exchange_record(OTHER_PORT, create_proof(other_token));
    assert_eq!(
        fixture.exchange_record(OTHER_PORT, Record::Nack(id)),
        [(OTHER_PORT, Reply::Frame(id.sequence))]
    );
}

#[test]
fn a_nack_on_the_backup_link_repairs_later_frames_too_unless_the_gate_has_closed() {
    let mut fixture = Fixture::start(LinkIndex::Second);
    let token = fixture.expect_challenge(CELLULAR_PORT, Record::Padding(8));
    fixture.exchange_record(CELLULAR_PORT, create_proof(token));
    let stamps = fixture.cluster.send_frames(0, 3);
    let expected = [1, 2].map(|index| (CELLULAR_PORT, Reply::Frame(stamps[index].sequence)));
    assert_eq!(fixture.exchange_record(CELLULAR_PORT, Record::Nack(stamps[1].get_id())), expected);

    let name = fixture.cluster.headsets[0].view.as_ref().unwrap().user.name.clone();
    fixture.cluster.commit_operation(Operation::mute_user(&name));
    assert_eq!(fixture.exchange_record(CELLULAR_PORT, Record::Nack(stamps[2].get_id())), []);
    assert_eq!(fixture.cluster.get_drop_count(1, quayvox_relay::DropReason::NotRouted), 1);
}
