//! A site of relays that carries the population.

use std::cell::RefCell;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use quayvox_node::QuicTransport;
use quayvox_node::config::RelaySection;
use quayvox_routing::Operation;
use quayvox_routing::operation::AddChannel;

use super::{RelayHost, Server, Site};
use crate::capacity::Options;
use crate::clients::{Client, Clients, SyntheticHeadset};
use crate::network::{ROUTER_IP, get_host_ip};
use crate::population::{ChannelClass, Population};
use crate::report::Totals;
use crate::testbed::Testbed;

/// Synthetic headsets do not retry after a refusal, so the relays must know each enrolment first.
const ENROLMENT_DELAY: Duration = Duration::from_secs(1);
const OFFLINE_USERS_PER_CHANNEL: usize = 15;
/// The offline users who start in a crew of the population, and move.
const MOVER_COUNT: usize = 100;

pub struct RelayServer {
    site: Site,
    /// The channel of each mover. Channels below `MOVER_COUNT` are crews.
    mover_channels: RefCell<Vec<usize>>,
}

fn format_channel_name(index: usize) -> String {
    format!("channel-{index}")
}

fn format_offline_name(index: usize) -> String {
    format!("offline-{index}")
}

impl RelayServer {
    pub fn start(
        testbed: &Testbed,
        population: &Population,
        options: &Options,
        (program, config): (&Path, RelaySection),
    ) -> anyhow::Result<Self> {
        let config = RelaySection {
            workers: Some(options.workers.into()),
            batch_interval_us: options.batch_interval_us,
            pin_threads: Some(true),
            realtime: Some(true),
            ..config
        };
        let hosts = testbed.network.hosts.iter().zip(&testbed.host_cpus).enumerate();
        let hosts = Vec::from_iter(hosts.map(|(index, (namespace, cpus))| RelayHost {
            namespace,
            cpus: cpus.clone(),
            ip: get_host_ip(index).into(),
        }));
        let mut site = Site::start(program, ROUTER_IP.into(), &hosts, (&config, &[]))?;
        let users = Vec::from_iter((0..population.size).map(|index| format!("user-{index}")));
        let offline_count = options.offline_users as usize;
        site.submit_operations(&list_operations(population, &users, offline_count))?;
        site.enrol_users(&users)?;
        std::thread::sleep(ENROLMENT_DELAY);
        Ok(Self { site, mover_channels: Vec::from_iter(0..offline_count.min(MOVER_COUNT)).into() })
    }

    fn iter_relay_indices(&self) -> Range<usize> {
        0..self.site.processes.len() - 1
    }
}

fn list_operations(
    population: &Population,
    users: &[String],
    offline_count: usize,
) -> Vec<Operation> {
    let mut operations = Vec::from_iter(users.iter().map(|user| Operation::add_user(user)));
    for channel in 0..population.count_channels() {
        let (name, class) = (format_channel_name(channel), population.get_class(channel));
        let (priority, safety_critical) =
            (class == ChannelClass::Priority, class == ChannelClass::SafetyCritical);
        operations.push(
            AddChannel { name: name.clone(), priority, safety_critical, ..Default::default() }
                .into(),
        );
        operations.extend(population.iter_members(channel).map(|member| {
            Operation::join_channel(
                &users[member],
                &name,
                population.get_home_channel(member) != channel,
            )
        }));
    }
    for index in 0..offline_count {
        let position = index.checked_sub(MOVER_COUNT);
        let channel = position.map_or(index, |position| {
            population.count_channels() + position / OFFLINE_USERS_PER_CHANNEL
        });
        let (user, channel) = (format_offline_name(index), format_channel_name(channel));
        if position.is_some_and(|position| position.is_multiple_of(OFFLINE_USERS_PER_CHANNEL)) {
            operations.push(Operation::add_channel(&channel));
        }
        operations
            .extend([Operation::add_user(&user), Operation::join_channel(&user, &channel, false)]);
    }
    operations
}

impl Server for RelayServer {
    fn connect_clients(
        &self,
        clients: &Clients,
        indices: Range<usize>,
        rate: u32,
    ) -> anyhow::Result<()> {
        let Self { site, .. } = self;
        clients.connect_clients(indices, rate, |index| {
            let now = clients.load.clock.now();
            Ok(if clients.is_real(index) {
                Client::Real(Box::new(site.create_headset(index, now)?))
            } else {
                let transport = QuicTransport::new(&site.credentials[index], now)?;
                Client::Synthetic(Box::new(SyntheticHeadset::new(transport, &site.topology)))
            })
        })
    }

    fn list_threads(&self) -> anyhow::Result<Vec<(&'static str, u32)>> {
        let threads =
            self.site.processes[1..].iter().map(|relay| crate::cpus::list_threads(relay.get_pid()));
        Ok(threads.collect::<anyhow::Result<Vec<_>>>()?.concat())
    }

    fn read_counters(&self) -> anyhow::Result<Totals> {
        let mut totals = Totals::default();
        for index in self.iter_relay_indices() {
            let status = self.site.fetch_relay_status(index)?;
            if status["error"].is_string() {
                // A saturated relay may not answer in time. Its other figures remain valid.
                totals.add("sent", f64::NAN);
                totals.add("received", f64::NAN);
            }
            let reason = &status["datapath"]["reason"];
            ensure!(
                reason.is_null(),
                "relay {index} does not use the requested datapath: {reason}"
            );
            totals.add("sessions", status["session_count"].as_f64().unwrap_or_default());
            for group in ["counters", "drops", "transport"] {
                for (name, value) in status[group].as_object().into_iter().flatten() {
                    totals.add(&format!("{group}.{name}"), value.as_f64().unwrap_or_default());
                }
            }
        }
        let sent_count = totals.get("counters.headset_datagrams_sent")
            + totals.get("counters.trunk_datagrams_sent");
        totals.add("sent", sent_count);
        totals.add("received", totals.get("counters.datagrams_received"));
        Ok(totals)
    }

    /// This changes the views of two talking crews, and no expected delivery.
    fn move_offline_user(&self) -> anyhow::Result<()> {
        let mut channels = self.mover_channels.borrow_mut();
        let index = rand::random_range(0..channels.len());
        let source = channels[index];
        channels[index] = (source + rand::random_range(1..MOVER_COUNT)) % MOVER_COUNT;
        let [source, destination] = [source, channels[index]].map(format_channel_name);
        self.site.submit_operations(&[Operation::move_user(
            &format_offline_name(index),
            &source,
            &destination,
        )])
    }
}
