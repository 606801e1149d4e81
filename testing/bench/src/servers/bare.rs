//! The roofline: one thread that only sends the datagrams that a workload's listeners must get.

use std::net::{SocketAddr, UdpSocket};
use std::os::unix::thread::JoinHandleExt;
use std::sync::mpsc;
use std::time::Duration;

use nix::time::ClockId;
use quayvox_node::Clock;
use quayvox_node::config::Backend;
use quayvox_node::udp::bind_server_socket;
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_relay_server::sender::{SEND_BATCH_SIZE, SEND_RETRY_INTERVAL, Sender, create_senders};

use super::Server;
use crate::client_pool::{ClientAddresses, Participant};
use crate::delivery::{PAYLOAD_SIZE, Payload};
use crate::network::{INTERFACE, SERVER_IP};
use crate::session::Testbed;
use crate::workload::RunPlan;

/// About the size of a relay's datagram with one frame.
const DATAGRAM_SIZE: usize = 128;
/// The longest sleep that the target of 1 ms for the forwarding delay allows.
const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(1);

pub struct BareLoop {
    plans: mpsc::Sender<(RunPlan, Vec<SocketAddr>)>,
    cpu_clock: ClockId,
}

impl BareLoop {
    pub fn start(testbed: &Testbed, backend: Backend) -> anyhow::Result<Self> {
        let ((plans, plan_receiver), clock) = (mpsc::channel(), testbed.clock);
        let thread = testbed.run_as_server(&testbed.server_cpus, || {
            let sockets = [bind_server_socket((SERVER_IP, 0).into())?];
            let mut senders = create_senders(backend, Some(INTERFACE), &sockets)?;
            Ok(std::thread::spawn(move || {
                for (plan, addresses) in plan_receiver {
                    send_frames(plan, addresses, clock, &sockets[0], &mut senders[0]);
                }
            }))
        })?;
        let mut clock_id = 0;
        // SAFETY: `thread` is joinable, so its id is valid.
        let error =
            unsafe { nix::libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut clock_id) };
        anyhow::ensure!(error == 0, "pthread_getcpuclockid failed with error {error}");
        Ok(Self { plans, cpu_clock: clock_id.into() })
    }
}

fn send_frames(
    mut plan: RunPlan,
    addresses: Vec<SocketAddr>,
    clock: Clock,
    socket: &UdpSocket,
    sender: &mut Sender,
) {
    let mut now = clock.now();
    while let Some(time) = plan.bursts.iter().filter_map(|burst| burst.peek_frame_time()).min() {
        std::thread::sleep(time.max(now + MIN_WAKE_INTERVAL) - clock.now());
        now = clock.now();
        let frames = plan.bursts.iter_mut().filter_map(|burst| {
            let talker = burst.client_index;
            let payload = Payload::encode(talker, burst.pop_frame_time(now)?);
            let listeners = burst.members.clone().filter(move |&member| member != talker);
            Some(listeners.map(move |listener| (listener, payload)))
        });
        let mut pairs = frames.flatten();
        let mut poll_transmit = |buffer: &mut [u8]| {
            let (listener, payload) = pairs.next()?;
            buffer[..PAYLOAD_SIZE].copy_from_slice(&payload);
            Some(Transmit { destination: addresses[listener], length: DATAGRAM_SIZE })
        };
        while sender.send(socket, now, &mut poll_transmit) == SEND_BATCH_SIZE {}
        while sender.has_backlog() {
            std::thread::sleep(SEND_RETRY_INTERVAL);
            sender.send(socket, now, |_| None);
        }
    }
}

impl Server for BareLoop {
    fn create_participants(
        &self,
        client_count: usize,
    ) -> anyhow::Result<Vec<Box<dyn Participant>>> {
        Ok((0..client_count).map(|_| Box::new(Listener) as _).collect())
    }

    fn list_process_ids(&self) -> Vec<u32> {
        Vec::new()
    }

    fn list_cpu_clocks(&self) -> nix::Result<Vec<ClockId>> {
        Ok(vec![self.cpu_clock])
    }

    /// Suffices to resolve the next hops.
    fn get_warm_up_duration(&self) -> Duration {
        Duration::from_millis(500)
    }

    fn start_run(&self, plan: &RunPlan, addresses: &ClientAddresses) {
        let addresses = addresses.values().copied().collect();
        self.plans.send((plan.clone(), addresses)).expect("the send loop outlives this value");
    }
}

struct Listener;

impl Participant for Listener {
    fn handle_datagram(
        &mut self,
        _: LocalTime,
        _: SocketAddr,
        datagram: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) {
        deliver(&datagram[..datagram.len().min(PAYLOAD_SIZE)]);
    }

    fn is_ready(&self) -> bool {
        true
    }
}
