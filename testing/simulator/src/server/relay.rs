//! A relay's process.

use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_relay::{Relay, RelayConfig, RelayEvent};

use super::*;

pub struct RelayProgram(pub Relay);

impl Program for RelayProgram {
    type Machine = Relay;

    fn get_identity(node: NodeId) -> Identity {
        Identity::Relay(node)
    }

    fn start(environment: &Environment, disk: DiskState, seed: u64, now: LocalTime) -> Self {
        let Environment { node, topology, .. } = environment;
        let mut config = RelayConfig::new(*node, SimulatedKeyring::new(Signer::Relay(*node)));
        config.set_seeds(topology, topology.nodes[node].site);
        // Covers the paths within one worker, and between workers. `Relay` sends for its first
        // worker first, so a CPU budget would starve a second.
        config.worker_count = if environment.has_cpu_budget { 1 } else { 1 + (seed % 2) as usize };
        Self(Relay::new(config, disk, seed, now))
    }

    fn get_machine(&mut self) -> &mut Relay {
        &mut self.0
    }

    fn handle_packet(&mut self, now: HarnessTime, packet: Packet, shell: &mut Shell) {
        use quayvox_protocol::machine::DatagramEndpoint;
        if let Payload::Voice { mut datagram, .. } = packet.payload {
            self.0.handle_datagram(shell.clock.to_local(now), packet.source, &mut datagram);
        }
    }

    fn is_overloaded(&self, now: LocalTime) -> bool {
        self.0.is_overloaded(now)
    }

    fn record_busy_time(&mut self, now: LocalTime, duration: std::time::Duration) {
        self.0.record_busy_time(now, duration);
    }

    fn report_overload(&mut self, now: LocalTime) {
        self.0.report_overload(now);
    }

    fn handle_sigterm(&mut self, now: LocalTime) {
        self.0.start_drain(now);
    }

    fn flush_output(
        &mut self,
        now: HarnessTime,
        shell: &mut Shell,
        environment: &mut Environment,
    ) -> bool {
        shell.collect_datagrams(now, &mut self.0);
        while let Some(event) = self.0.poll_event() {
            match event {
                RelayEvent::RevisionApplied { snapshot, .. } => {
                    environment.revisions.push(RelayRevision {
                        node_index: environment.host.0,
                        incarnation: environment.incarnation,
                        revision: snapshot.revision,
                        hash: snapshot.hash.get_prefix(),
                    })
                }
                RelayEvent::Drained => return true,
                _ => {}
            }
        }
        false
    }
}
