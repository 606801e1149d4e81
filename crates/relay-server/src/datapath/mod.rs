//! The paths by which workers' datagrams enter and leave the host. See journal/relay-fast-path.md.

mod frame;
mod host_policy;
mod netlink;
mod next_hops;
mod packet;
mod receiver;
mod resolver;
mod sender;
mod status;
mod xdp;

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use host_policy::HostPolicyMonitor;
use netlink::{Interface, NetlinkSocket};
use packet::PacketSocket;
use quayvox_node::config::{Backend, RelaySection};
pub use receiver::Receiver;
use resolver::Resolver;
use sender::FrameSocket;
pub use sender::{SEND_BATCH_SIZE, SEND_RETRY_INTERVAL, SendCounters, Sender};
pub use status::{DatapathState, DatapathStatus};
use xdp::{XdpReceiver, XdpTransmitter};

/// The kernel releases the device queues of a process that has exited asynchronously.
const QUEUE_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter, because the UDP socket is an alternative, and a restarting relay is needed at once.
const AUTOMATIC_QUEUE_RELEASE_TIMEOUT: Duration = Duration::from_millis(300);

/// One worker's share of the datapath.
pub struct Port {
    pub sender: Sender,
    pub receiver: Receiver,
}

pub struct Datapath {
    ports: Vec<Port>,
    state: Arc<DatapathState>,
    resolver: Option<Resolver>,
}

impl Datapath {
    /// Opens a port for each of `sockets`, which must share one local address. This is the only
    /// step that needs privileges, and it starts no thread.
    pub fn open(config: &RelaySection, sockets: Vec<UdpSocket>) -> anyhow::Result<Self> {
        let backend = config.backend.unwrap_or(Backend::Auto);
        ensure!(
            !config.xdp_receive || matches!(backend, Backend::Auto | Backend::AfXdp),
            "relay.xdp_receive needs relay.backend \"auto\" or \"af_xdp\", got \"{backend}\""
        );
        let address = sockets[0].local_addr()?;
        let create_port = |socket: UdpSocket| {
            let socket = Arc::new(socket);
            Port { sender: Sender::new(socket.clone()), receiver: Receiver::new(socket) }
        };
        let ports = sockets.into_iter().map(create_port).collect();
        let mut datapath = Self { ports, state: Arc::default(), resolver: None };
        match backend {
            Backend::Socket => {}
            Backend::Auto => {
                if let Err(error) = datapath.open_bypass(config, backend, address) {
                    datapath.state.fall_back(format!("{error:#}"));
                }
            }
            Backend::AfPacket | Backend::AfXdp => {
                datapath
                    .open_bypass(config, backend, address)
                    .with_context(|| format!("cannot use relay.backend \"{backend}\""))?;
            }
        }
        Ok(datapath)
    }

    /// Starts the thread that follows the host's tables. It exits when all ports are dropped.
    pub fn start(self) -> std::io::Result<(Vec<Port>, Arc<DatapathState>)> {
        self.resolver.map(Resolver::spawn).transpose()?;
        Ok((self.ports, self.state))
    }

    /// Changes no port unless it succeeds.
    fn open_bypass(
        &mut self,
        config: &RelaySection,
        backend: Backend,
        address: SocketAddr,
    ) -> anyhow::Result<()> {
        let is_automatic = backend == Backend::Auto;
        ensure!(
            !address.ip().is_unspecified() || !(is_automatic || config.xdp_receive),
            "listen is the wildcard address {address}, so the source address is not fixed"
        );
        let interface = find_interface(config.interface.as_deref(), address)?;
        let policy = is_automatic.then(|| HostPolicyMonitor::open(&interface)).transpose()?;
        let mut resolver = Resolver::new(&interface, address, policy, self.state.clone())?;
        let Interface { name, .. } = &interface;
        let mut frame_sockets = Vec::<Box<dyn FrameSocket>>::new();
        let mut status = DatapathStatus { interface: Some(name.clone()), ..Default::default() };
        if backend == Backend::AfPacket {
            status.send = Backend::AfPacket;
            for _ in &self.ports {
                let socket = PacketSocket::open(interface.index).with_context(|| {
                    format!("cannot open AF_PACKET on {name}; it needs CAP_NET_RAW")
                })?;
                frame_sockets.push(Box::new(socket));
            }
        } else {
            status.send = Backend::AfXdp;
            let transmitters = self.open_transmitters(config, &interface, is_automatic)?;
            if config.xdp_receive {
                match self.open_reception(&interface, address, &transmitters) {
                    Ok(program) => {
                        (status.receive, resolver.program) = (Backend::AfXdp, Some(program))
                    }
                    Err(error) => status.reason = Some(format!("{error:#}")),
                }
            }
            frame_sockets.extend(transmitters.into_iter().map(|socket| Box::new(socket) as _));
        }
        if frame_sockets.len() < self.ports.len() {
            let (queue_count, worker_count) = (frame_sockets.len(), self.ports.len());
            status.reason.get_or_insert(format!(
                "{name} has {queue_count} free queues for {worker_count} workers, so the other \
                 workers send on sockets"
            ));
        }
        for (port, frames) in self.ports.iter_mut().zip(frame_sockets) {
            port.sender.set_bypass(
                frames,
                resolver.add_worker(),
                self.state.clone(),
                is_automatic,
            )?;
        }
        self.state.set_status(status);
        self.resolver = Some(resolver);
        Ok(())
    }

    /// Returns one transmitter for each worker or, for reception, for each queue of `interface`.
    fn open_transmitters(
        &self,
        config: &RelaySection,
        interface: &Interface,
        is_automatic: bool,
    ) -> anyhow::Result<Vec<XdpTransmitter>> {
        let worker_count = self.ports.len();
        let max_count = if config.xdp_receive { usize::MAX } else { worker_count };
        let (min_count, timeout) = match is_automatic {
            true => (1, AUTOMATIC_QUEUE_RELEASE_TIMEOUT),
            false => (worker_count, QUEUE_RELEASE_TIMEOUT),
        };
        let name = &interface.name;
        let transmitters = xdp::open_free_queues(interface, max_count, config.xdp_receive, timeout)
            .with_context(|| {
                format!("cannot open AF_XDP on {name}; it needs CAP_NET_RAW and CAP_IPC_LOCK")
            })?;
        let count = transmitters.len();
        ensure!(count >= min_count, "AF_XDP needs {min_count} free queues of {name}, got {count}");
        Ok(transmitters)
    }

    fn open_reception(
        &mut self,
        interface: &Interface,
        address: SocketAddr,
        transmitters: &[XdpTransmitter],
    ) -> anyhow::Result<xdp::RedirectProgram> {
        let worker_count = self.ports.len();
        let open_receiver = |index| XdpReceiver::open(transmitters, index, worker_count);
        let receivers = (0..worker_count).map(open_receiver).collect::<Result<Vec<_>, _>>();
        let receivers = receivers.context("cannot open AF_XDP for reception")?;
        let program = xdp::RedirectProgram::attach(interface.index, address, &receivers)
            .with_context(|| {
                let name = &interface.name;
                format!("cannot attach XDP to {name}; it needs CAP_BPF and no other XDP program")
            })?;
        for (port, receiver) in self.ports.iter_mut().zip(receivers) {
            port.receiver.xdp = Some(receiver);
        }
        Ok(program)
    }
}

/// Returns the interface with `name` or, without one, the one that has the IP address of `address`.
fn find_interface(name: Option<&str>, address: SocketAddr) -> anyhow::Result<Interface> {
    let mut socket = NetlinkSocket::open(libc::NETLINK_ROUTE, &[])
        .context("cannot read the host's interfaces")?;
    let index = match name {
        Some(name) => nix::net::if_::if_nametoindex(name).with_context(|| {
            format!("relay.interface must name a network interface, got {name:?}")
        })?,
        None => socket.find_address_owner(address.ip())?.with_context(|| {
            format!("relay.interface must be set, because no interface has the address {address}")
        })?,
    };
    let interface = socket.find_interface(index).context("the interface has been removed")?;
    ensure!(interface.mac.is_some(), "{} is not an Ethernet interface", interface.name);
    Ok(interface)
}
