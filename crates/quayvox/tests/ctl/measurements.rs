//! Benchmarks. Run one at a time:
//! `cargo test --release -p quayvox --test ctl -- --ignored --nocapture NAME`.

use std::time::{Duration, Instant};

use quayvox_api::types::ChangeRequest;
use quayvox_api::{Client, ClientConfig, Request, StreamExt};
use quayvox_routing::{Operation, Role};
use tokio::task::JoinSet;

use crate::fixture::*;

const USERS_PER_CHANNEL: usize = 15;
const RUN_DURATION: Duration = Duration::from_secs(10);

/// Starts five control nodes and four sites, with users `u0`... in channels `c0`...
fn start_port(user_count: usize) -> DevCluster {
    let cluster = DevCluster::start(&["--sites", "4", "--control-nodes", "5"]);
    let channels = (0..user_count / USERS_PER_CHANNEL)
        .map(|index| Operation::add_channel(&format!("c{index}")));
    let users = (0..user_count).flat_map(|index| {
        let (user, channel) = (format!("u{index}"), format!("c{}", index / USERS_PER_CHANNEL));
        [Operation::add_user(&user), Operation::join_channel(&user, &channel, false)]
    });
    cluster.write_batch("port.json", json!(Vec::from_iter(channels.chain(users))));
    print_command_time(&cluster, "apply port.json", 1);
    cluster
}

/// `#` in `line` stands for the run's index.
fn print_command_time(cluster: &DevCluster, line: &str, run_count: usize) {
    let time_run = |index: usize| {
        let start = Instant::now();
        expect_success(cluster.run_with_input(&line.replace('#', &index.to_string()), ""));
        start.elapsed()
    };
    let mut times: Vec<_> = (0..run_count).map(time_run).collect();
    times.sort();
    println!("{line:44} median {:>8.1?}  max {:>8.1?}", times[run_count / 2], times[run_count - 1]);
}

/// Sums the CPU time of the control nodes.
fn read_control_cpu_time(cluster: &DevCluster) -> Duration {
    let read_ticks = |name: &String| {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", cluster.get_node(name).pid.unwrap()))
                .unwrap();
        stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum::<u64>()
    };
    Duration::from_millis(
        10 * cluster.list_node_names(Role::Control).iter().map(read_ticks).sum::<u64>(),
    )
}

/// Moves one user back and forth for `RUN_DURATION`, and returns each acknowledgement's latency.
async fn move_repeatedly(
    client: Client,
    user_index: usize,
    interval: Option<Duration>,
) -> Vec<Duration> {
    let mut channels = [0, 1].map(|offset| format!("c{}", user_index / USERS_PER_CHANNEL + offset));
    let (deadline, mut latencies) = (Instant::now() + RUN_DURATION, Vec::new());
    while Instant::now() < deadline {
        let operation = Operation::move_user(&format!("u{user_index}"), &channels[0], &channels[1]);
        let start = Instant::now();
        client.submit_change(&ChangeRequest::new(operation)).await.unwrap();
        latencies.push(start.elapsed());
        channels.reverse();
        if let Some(interval) = interval {
            tokio::time::sleep_until((start + interval).into()).await;
        }
    }
    latencies
}

#[test]
#[ignore = "benchmark"]
fn measure_change_throughput() {
    for concurrency in [1, 256, 1000] {
        let cluster = start_port(9000);
        let config = cluster.file.to_client_config();
        let create_client = |address| {
            Client::new(ClientConfig { addresses: vec![address], ..config.clone() }).unwrap()
        };
        let clients: Vec<_> = config.addresses.iter().copied().map(create_client).collect();
        let (start, start_cpu_time) = (Instant::now(), read_control_cpu_time(&cluster));
        let mut latencies = block_on(async {
            let writers = (0..concurrency).map(|index| {
                move_repeatedly(clients[index % clients.len()].clone(), index * 8, None)
            });
            JoinSet::from_iter(writers).join_all().await.concat()
        });
        let (rate, count) =
            (latencies.len() as f64 / start.elapsed().as_secs_f64(), latencies.len());
        let cpu_time = (read_control_cpu_time(&cluster) - start_cpu_time) / count as u32;
        assert_eq!(cluster.run_line("user show u0")["version"], count + 2);
        latencies.sort();
        let [p50, p99, max] =
            [count / 2, count * 99 / 100, count - 1].map(|index| latencies[index]);
        println!(
            "{concurrency} writers: {rate:.0} changes/s, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, CPU {cpu_time:.0?} per change"
        );
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_command_times() {
    for user_count in [9000, 90_000] {
        println!("{user_count} users");
        let cluster = start_port(user_count);
        cluster.write_batch("one.json", json!([Operation::mute_user("u0")]));
        let lines = "status|user add n#|channel add d#|join n# c1|move n# --from c1 --to c2 --wait|leave n# c2|\
            mute u# --wait|unmute u#|user show u#|user list|user list --search u899|channel show c#|channel list|\
            user credentials u# --output u.json|user enrol u#|user revoke u#|user remove n#|channel remove d#|\
            effect 2|audit|audit --search u8999|audit --output audit.csv|explain u100 u101|\
            schedule add one.json --at 2099-01-01T00:00Z|schedule list|token add t# --role viewer|alert list|quality|\
            node drain relay-0-0|backup --output port.backup|restore port.backup --confirm";
        lines.split('|').for_each(|line| print_command_time(&cluster, line, 5));
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_board_cost() {
    for user_count in [9000, 90_000] {
        let cluster = start_port(user_count);
        for (user_index, console_count) in [0, 1, 50].into_iter().enumerate() {
            let watch_board = async |client: Client| {
                let start = Instant::now();
                let mut chunks =
                    std::pin::pin!(client.open_stream(&Request::get("/v1/board")).await.unwrap());
                let (mut snapshot, mut size) = (None, 0);
                while start.elapsed() < RUN_DURATION {
                    let chunk = chunks.next().await.unwrap();
                    size += chunk.len();
                    if snapshot.is_none() && chunk.contains(&b'\n') {
                        snapshot = Some((start.elapsed(), std::mem::take(&mut size)));
                    }
                }
                (snapshot.unwrap(), size / RUN_DURATION.as_secs() as usize)
            };
            let start_cpu_time = read_control_cpu_time(&cluster);
            let results = block_on(async {
                let consoles = JoinSet::from_iter(
                    (0..console_count).map(|_| watch_board(cluster.create_client())),
                );
                // The rate of a shift change: 2,000 moves in 90 s per 9,000 users.
                let interval = Duration::from_millis(45) * 9000 / user_count as u32;
                move_repeatedly(cluster.create_client(), user_index, Some(interval)).await;
                consoles.join_all().await
            });
            let cpu_time = read_control_cpu_time(&cluster) - start_cpu_time;
            let ((delay, size), rate) = results.into_iter().max().unwrap_or_default();
            println!(
                "{user_count} users, {console_count} consoles: slowest snapshot {delay:.0?} for {size} bytes, \
                 then {rate} bytes/s each; control CPU {cpu_time:?} in {RUN_DURATION:?}"
            );
        }
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_outcome_times_under_faults() {
    for (fault, signal) in [("killed", libc::SIGKILL), ("paused", libc::SIGSTOP)] {
        for targets_leader in [true, false] {
            let results = [(); 5].map(|()| {
                let cluster = DevCluster::start(&["--control-nodes", "5"]);
                let (leader, names) =
                    (cluster.get_leader_name(), cluster.list_node_names(Role::Control));
                let targets = names.iter().filter(|name| (**name == leader) == targets_leader);
                targets.take(3).for_each(|name| cluster.signal_node(name, signal));
                let start = Instant::now();
                let status = cluster.run_ctl(&["user", "add", "Anna"]).status;
                format!("exit {} in {:.2?}", status.code().unwrap(), start.elapsed())
            });
            let targets = if targets_leader { "leader" } else { "three followers" };
            println!("{targets} {fault}: {}", results.join(", "));
        }
    }
}
