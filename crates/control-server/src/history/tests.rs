use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use quayvox_api::types::{History, HistoryQuery, HistoryTable};
use quayvox_control::{Place, Places};
use quayvox_protocol::access::{AccessPoint, ListenerStatistics};
use quayvox_protocol::distribution::{RelayReport, RelayToControl, SessionReport, SessionReports};
use quayvox_routing::operation::{AddChannel, AddNode};
use quayvox_routing::{Lineage, NodeId, Operation, Snapshot};

use super::hour::*;
use super::*;
use crate::state::NodeState;

/// A midnight in UTC.
const START_S: i64 = 20_000 * 24 * HOUR_S;

fn get_time(second: i64) -> Timestamp {
    Timestamp::from_second(START_S + second).unwrap()
}

fn select_hours(hour_count: i64, places: Places, query: HistoryQuery) -> Selection {
    let query = HistoryQuery { from: Some(get_time(0)), ..query };
    Selection::new(&query, places, get_time(hour_count * HOUR_S - 1)).unwrap()
}

fn create_places(bssids: &[u64], name: &str) -> Places {
    bssids.iter().map(|&bssid| Place { bssid, name: name.into(), site: "North".into() }).collect()
}

/// One site with two relays and two users, sampled once in each virtual second.
struct Cluster {
    state: NodeState,
    store: HistoryStore,
    start: Instant,
    second: i64,
    has_relays: bool,
    _directory: tempfile::TempDir,
}

impl Cluster {
    fn new() -> Self {
        let relays = (1..=2).map(|index| {
            let (name, address) = (format!("relay-{index}"), format!("192.0.2.{index}:7400"));
            AddNode { name, site: "North".into(), address, ..AddNode::default() }.into()
        });
        let channel = AddChannel { name: "Gang".into(), ..AddChannel::default() }.into();
        let users = ["Anna", "Bo"].map(Operation::add_user);
        let change = [Operation::add_site("North"), channel].into_iter().chain(users).chain(relays);
        let mut state = NodeState::default();
        state.replicated.snapshot =
            Snapshot::new(Lineage(1)).apply_change(&change.collect()).unwrap().snapshot;
        let _directory = tempfile::tempdir().unwrap();
        let (store, start) = (HistoryStore::open(_directory.path()), Instant::now());
        let mut cluster = Self { state, store, start, second: 0, has_relays: true, _directory };
        cluster.run_seconds(10);
        cluster
    }

    fn send_message(&mut self, relay: u32, message: RelayToControl) {
        let now = self.start + Duration::from_secs(self.second as u64);
        self.state.soft.handle_message(now, get_time(self.second), NodeId(relay), message);
    }

    /// Both relays send `report`, and the first its statistics.
    fn send_report(&mut self, mut report: SessionReport) {
        for relay in 1..=2 {
            let reports = SessionReports { sessions: vec![report], ..Default::default() };
            self.send_message(relay, RelayToControl::Sessions(reports));
            report.statistics = None;
        }
    }

    fn run_seconds(&mut self, count: i64) {
        for _ in 0..count {
            for relay in 1..=2 {
                let (primary_listener_count, busy_percent, worker_count) =
                    (500 * relay, 40 * relay, 2);
                let report = RelayReport {
                    primary_listener_count,
                    busy_percent,
                    worker_count,
                    ..Default::default()
                };
                match self.has_relays {
                    true => self.send_message(relay, RelayToControl::Status(report)),
                    false => self.state.soft.mark_unreachable(NodeId(relay)),
                }
            }
            let (time, topology) = (get_time(self.second), self.state.snapshot.topology.clone());
            for offset_ms in [0, 500] {
                let now = self.start + Duration::from_millis(1000 * self.second as u64 + offset_ms);
                self.state.soft.record_outages(now, time, &topology);
            }
            let sample = self.state.soft.collector.take_sample(&self.state, time, time);
            self.store.add_sample(time, &sample).unwrap();
            self.second += 1;
        }
    }

    fn read_history(&self) -> History {
        let hour_count = self.second / HOUR_S + 1;
        build_history(
            &self.store,
            &select_hours(hour_count, Places::default(), HistoryQuery::default()),
        )
    }
}

fn create_report(user: u32) -> SessionReport {
    SessionReport { user, headset: 7, is_attached: true, is_reachable: true, ..Default::default() }
}

fn report_statistics(user: u32, bssid: u64, missed_count: u32, loss_percent: f32) -> SessionReport {
    let statistics = ListenerStatistics {
        played_frame_count: 2000 - missed_count,
        missed_frame_count: Some(missed_count),
        downlink_loss_percent: loss_percent,
        access_point: Some(AccessPoint { bssid, ..Default::default() }),
        ..Default::default()
    };
    SessionReport { statistics: Some(statistics), ..create_report(user) }
}

#[test]
fn counts_talk_time_once_with_peaks_and_headroom() {
    let mut cluster = Cluster::new();
    let talk_channel = Some(cluster.state.snapshot.find_channel("Gang").unwrap().id.0);
    for (user, duration_s) in [(1, 5), (2, 7)] {
        cluster.send_report(SessionReport { talk_channel, ..create_report(user) });
        cluster.run_seconds(duration_s);
    }
    cluster.send_report(create_report(1));
    cluster.send_report(SessionReport { is_attached: false, ..create_report(2) });
    cluster.run_seconds(20);

    let History { sites, channels, relays, .. } = cluster.read_history();
    assert_eq!((&*channels[0].name, channels[0].total.talk_s), ("Gang", 12));
    let site = &sites[0].total;
    assert_eq!(
        (site.peak_user_count, site.peak_talker_count, site.peak_time),
        (2, 2, Some(get_time(15)))
    );
    assert_eq!(
        Vec::from_iter(relays.iter().map(|row| row.total.headroom_percent)),
        [Some(80), Some(60)]
    );
}

#[test]
fn an_outage_across_two_hours_counts_once_and_as_lost_speech() {
    let mut cluster = Cluster::new();
    cluster.send_report(report_statistics(1, 1, 0, 0.0));
    cluster.run_seconds(HOUR_S - 190);
    cluster.has_relays = false;
    cluster.run_seconds(359);
    cluster.has_relays = true;
    cluster.run_seconds(HOUR_S - 179);

    let History { sites, relays, .. } = cluster.read_history();
    let site = &sites[0].total;
    assert_eq!((site.outage_count, site.outage_s, site.bad_hour_count), (1, 360, 2));
    assert_eq!((site.on_time_percent, site.reported_on_time_percent), (Some(95.0), Some(100.0)));
    assert_eq!(relays[0].total.unreachable_s, 359);
}

#[test]
fn an_access_point_gets_its_own_late_speech_and_dropouts_but_no_shutdown() {
    let mut cluster = Cluster::new();
    // Bo's link is clean, so the talker's access point lost those frames.
    cluster.send_report(report_statistics(1, 1, 0, 0.0));
    cluster.send_report(report_statistics(2, 2, 200, 0.0));
    cluster.run_seconds(10);
    cluster.send_report(SessionReport { is_reachable: false, ..create_report(1) });
    cluster.send_report(SessionReport { is_attached: false, ..create_report(2) });
    cluster.run_seconds(40);
    cluster.send_report(SessionReport { is_attached: false, ..create_report(1) });
    cluster.run_seconds(19);
    cluster.send_report(create_report(1));
    cluster.send_report(report_statistics(2, 3, 100, 4.0));
    cluster.run_seconds(10);

    let rows = cluster.read_history().access_points;
    let figures = rows.iter().map(|row| {
        (&row.name[15..], row.total.on_time_percent, row.total.dropout_count, row.total.dropout_s)
    });
    let expected = [("01", Some(25.0), 1, 60), ("03", Some(95.0), 0, 0), ("02", Some(100.0), 0, 0)];
    assert_eq!(Vec::from_iter(figures), expected);
}

/// Access point 0 and its second radio, 1, are bad from 22:00 to 06:00, from the third day on.
fn create_hour(index: i64, access_point_count: u64, channel_count: u64) -> Hour {
    let is_bad_night = index >= 2 * 24 + 22 && (index + 2) % 24 < 8;
    let mut random = (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut draw = |limit: u64| {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (random >> 33) % limit
    };
    let site = SiteCounts {
        observed_s: 3600,
        frame_count: 1_000_000,
        late_frame_count: 2000,
        ..Default::default()
    };
    let mut hour =
        Hour { observed_s: 3600, sites: [("North".into(), site)].into(), ..Hour::default() };
    for bssid in 0..access_point_count {
        let report_count = 2000 + draw(5000);
        let counts = AccessPointCounts {
            site: "North".into(),
            frame_count: 100_000 + draw(900_000),
            late_frame_count: if bssid < 2 && is_bad_night { 50_000 } else { draw(300) },
            report_count,
            contended_permille: draw(300 * report_count),
            loss_permille: draw(20 * report_count),
            connected_s: 10 * report_count + draw(100),
            occupied_s: 3600,
            peak_headset_count: draw(30) as u32,
            ..Default::default()
        };
        hour.access_points.insert(bssid, counts);
    }
    for channel in 0..channel_count {
        let counts = ChannelCounts { site: "North".into(), talk_s: 1 + draw(1200) };
        hour.channels.insert(format!("Gang {channel}"), counts);
    }
    hour
}

fn fill_store(
    store: &HistoryStore,
    hours: std::ops::Range<i64>,
    access_point_count: u64,
    channel_count: u64,
) {
    for index in hours {
        let hour = create_hour(index, access_point_count, channel_count);
        store.save_hour(START_S + index * HOUR_S, &hour).unwrap();
    }
}

#[test]
fn a_name_that_is_imported_later_shows_its_bad_nights_first() {
    let directory = tempfile::tempdir().unwrap();
    fill_store(&HistoryStore::open(directory.path()), 24..7 * 24, 30, 25);
    let (store, places) = (HistoryStore::open(directory.path()), create_places(&[0, 1], "Berth 3"));
    let selection = select_hours(7 * 24, places.clone(), HistoryQuery::default());
    let history = build_history(&store, &selection);

    assert_eq!(
        (history.access_point_count, history.channel_count, history.channels.len()),
        (29, 25, 20)
    );
    let berth = &history.access_points[0];
    assert_eq!(
        (&*berth.name, berth.total.first_bad_hour),
        ("Berth 3", Some(get_time(70 * HOUR_S)))
    );
    let bad_samples = berth.samples.iter().filter(|sample| sample.figures.bad_hour_count > 0);
    let bad_hours = Vec::from_iter(bad_samples.map(|sample| sample.time.as_second() / HOUR_S % 24));
    assert_eq!(bad_hours, [22, 23, 0, 1, 2, 3, 4, 5].repeat(5)[..34]);
    assert_eq!(history.access_points[1].total.bad_hour_count, 0);
    let [gap] = &history.gaps[..] else { panic!("expected one gap") };
    assert_eq!([gap.from, gap.until], [0, 24 * HOUR_S].map(get_time));

    let quality = build_quality(&store, &selection, &places, get_time(7 * 24 * HOUR_S));
    assert_eq!((quality.interval_s, quality.sites[0].samples.len()), (HOUR_S, 6 * 24));
    assert_eq!(quality.access_points[0].place.as_deref(), Some("Berth 3"));
}

#[test]
fn a_csv_export_has_every_selected_row_and_no_formula() {
    let directory = tempfile::tempdir().unwrap();
    let store = Arc::new(HistoryStore::open(directory.path()));
    fill_store(&store, 0..48, 30, 0);
    let export = |search: Option<&str>, zone| {
        let query = HistoryQuery {
            search: search.map(Into::into),
            interval_h: Some(24),
            ..Default::default()
        };
        let selection = select_hours(48, create_places(&[5], "=Berth; 3"), query);
        let chunks = iter_csv_chunks(store.clone(), selection, HistoryTable::AccessPoints, zone);
        String::from_utf8(chunks.flat_map(Result::unwrap).collect()).unwrap()
    };
    assert_eq!(export(None, None).lines().count(), 1 + 2 * 30);
    let text = export(Some("berth"), Some(jiff::tz::TimeZone::fixed(jiff::tz::offset(1))));
    let [header, first, _] = Vec::from_iter(text.lines())[..] else { panic!("{text}") };
    assert!(header.starts_with("\u{feff}time;site;name;") && header.contains(";on_time_percent"));
    assert!(
        first.starts_with("2024-10-04 01:00:00;North;\"'=Berth; 3\";") && first.contains(";99,9"),
        "{first}"
    );
}

#[test]
fn storage_is_bounded_by_count_and_size_but_not_by_a_wrong_clock() {
    let directory = tempfile::tempdir().unwrap();
    let count_files = || std::fs::read_dir(directory.path().join("history")).unwrap().count();
    let store = HistoryStore::open(directory.path());
    fill_store(&store, 0..100 * 24, 0, 0);
    assert_eq!(count_files(), 91 * 24);
    fill_store(&store, 9000..9001, 0, 0);
    assert_eq!(store.list_hours().keys().next(), Some(&(START_S + (9 * 24 + 1) * HOUR_S)));

    let store = HistoryStore::open(directory.path()).with_size_limit(10_000);
    fill_store(&store, 9001..9002, 100, 0);
    let files = std::fs::read_dir(directory.path().join("history")).unwrap();
    let size: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!((9000..=10_000).contains(&size), "{size}");
}

#[test]
fn a_restart_continues_the_hour_and_only_a_better_copy_replaces_it() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let sample = Hour { observed_s: 1, ..Hour::default() };
    let [own, peer] = [(&directories[0], 2), (&directories[1], 3)].map(|(directory, run_count)| {
        for _ in 0..run_count {
            let store = HistoryStore::open(directory.path());
            store.add_sample(get_time(5), &sample).unwrap();
            store.save_current_hour().unwrap();
        }
        HistoryStore::open(directory.path())
    });
    let read_observed_s = |store: &HistoryStore| {
        Vec::from_iter(store.iter_hours(START_S..START_S + HOUR_S).map(|(_, hour)| hour.observed_s))
    };
    let [own_file, peer_file] = [&own, &peer].map(|store| store.read_file(START_S).unwrap());
    own.import_file(START_S, &peer_file).unwrap();
    peer.import_file(START_S, &own_file).unwrap();
    assert_eq!([&own, &peer].map(read_observed_s), [[3], [3]]);

    let path = directories[0].path().join(format!("history/{START_S}.3.v1.pb.gz"));
    std::fs::write(path, &peer_file[..peer_file.len() - 1]).unwrap();
    assert!(read_observed_s(&own).is_empty() && own.list_hours().is_empty());
    own.import_file(START_S, &peer_file).unwrap();
    assert_eq!(read_observed_s(&own), [3]);
}

/// Prints the size of 90 days, and the time of reports, for a port and for ten times its size.
#[test]
#[ignore = "a benchmark"]
fn measure_full_history() {
    for (access_point_count, channel_count) in [(300, 600), (3000, 6000)] {
        let directory = tempfile::tempdir().unwrap();
        let store = HistoryStore::open(directory.path());
        fill_store(&store, 0..90 * 24, access_point_count, channel_count);
        let files = std::fs::read_dir(directory.path().join("history")).unwrap();
        let size: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        let durations = [7, 90].map(|day_count| {
            let start = Instant::now();
            let selection =
                select_hours(day_count * 24, Places::default(), HistoryQuery::default());
            assert_eq!(build_history(&store, &selection).channel_count, channel_count as usize);
            start.elapsed()
        });
        println!(
            "{access_point_count} access points: {} MB; 7 and 90 days in {durations:.2?}",
            size / 1_000_000
        );
    }
}
