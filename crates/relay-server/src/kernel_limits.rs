//! Detects the kernel limits that make this relay lose datagrams or headsets.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{fs, io};

use nix::sys::socket::{getsockopt, sockopt};
use quayvox_protocol::distribution::KernelLimit;
use quayvox_protocol::time::LocalTime;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A limit is reported for this long after it was last met.
const REPORT_DURATION: Duration = Duration::from_secs(60);
/// The kernel reports twice the size that a socket was granted.
const MIN_REPORTED_BUFFER_SIZE: usize = 2 * (8 << 20);
/// Only the host's first network namespace has these files.
const NEIGHBOUR_STATISTICS_PATHS: [&str; 2] =
    ["/proc/net/stat/arp_cache", "/proc/net/stat/ndisc_cache"];

pub(crate) struct KernelLimitMonitor {
    sockets: Vec<UdpSocket>,
    next_sample_at: LocalTime,
    drop_count: u64,
    overflow_count: u64,
    met_at: BTreeMap<KernelLimit, LocalTime>,
}

impl KernelLimitMonitor {
    pub fn new<'a>(sockets: impl Iterator<Item = &'a UdpSocket>) -> io::Result<Self> {
        Ok(Self {
            sockets: sockets.map(UdpSocket::try_clone).collect::<io::Result<_>>()?,
            next_sample_at: LocalTime::default(),
            drop_count: 0,
            overflow_count: count_neighbour_overflows(),
            met_at: BTreeMap::new(),
        })
    }

    /// Returns the limits that were met recently, if a sample is due.
    pub fn sample_limits(&mut self, now: LocalTime) -> Option<Vec<KernelLimit>> {
        if now < self.next_sample_at {
            return None;
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let has_grown = |total: &mut u64, count| std::mem::replace(total, count) < count;
        let drop_count = self.sockets.iter().map(read_drop_count).sum();
        for (limit, is_met) in [
            (KernelLimit::SocketBufferSize, self.sockets.iter().any(has_clamped_buffer)),
            (KernelLimit::ReceiveQueue, has_grown(&mut self.drop_count, drop_count)),
            (
                KernelLimit::NeighbourTable,
                has_grown(&mut self.overflow_count, count_neighbour_overflows()),
            ),
            (KernelLimit::ConnectionTable, is_connection_table_full().unwrap_or(false)),
        ] {
            if is_met && self.met_at.insert(limit, now).is_none() {
                tracing::warn!("this relay {}", limit.describe());
            }
        }
        self.met_at.retain(|_, met_at| now - *met_at < REPORT_DURATION);
        Some(self.met_at.keys().copied().collect())
    }
}

fn has_clamped_buffer(socket: &UdpSocket) -> bool {
    let sizes = [getsockopt(socket, sockopt::RcvBuf), getsockopt(socket, sockopt::SndBuf)];
    sizes.into_iter().flatten().any(|size| size < MIN_REPORTED_BUFFER_SIZE)
}

/// Returns how many datagrams the kernel has dropped at `socket`, or 0 if it does not say.
fn read_drop_count(socket: &UdpSocket) -> u64 {
    let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut size = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes to `values`.
    unsafe {
        let pointer = values.as_mut_ptr().cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut size)
    };
    values[libc::SK_MEMINFO_DROPS as usize].into()
}

fn count_neighbour_overflows() -> u64 {
    let tables = NEIGHBOUR_STATISTICS_PATHS.into_iter().flat_map(fs::read_to_string);
    tables.filter_map(|table| sum_column(&table, "table_fulls")).sum()
}

/// `table` has a header, and a row of hexadecimal numbers for each CPU.
fn sum_column(table: &str, name: &str) -> Option<u64> {
    let mut rows = table.lines().map(str::split_whitespace);
    let index = rows.next()?.position(|column| column == name)?;
    rows.map(|mut row| u64::from_str_radix(row.nth(index)?, 16).ok()).sum()
}

/// Returns `None` on a host with no connection tracking.
fn is_connection_table_full() -> Option<bool> {
    let [count, max_count] = ["count", "max"].map(|name| {
        let text = fs::read_to_string(format!("/proc/sys/net/netfilter/nf_conntrack_{name}"));
        text.ok()?.trim().parse::<u64>().ok()
    });
    // A full table evicts entries, so its count stays just below the limit.
    Some(count? * 100 >= max_count.filter(|count| *count > 0)? * 99)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_clamped_buffer_and_for_a_minute_its_drops() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        nix::sys::socket::setsockopt(&socket, sockopt::RcvBuf, &4096).unwrap();
        let mut monitor = KernelLimitMonitor::new([&socket].into_iter()).unwrap();
        let mut sample_limits = |seconds| {
            let limits = monitor.sample_limits(LocalTime::MIN_START + Duration::from_secs(seconds));
            let limits = limits.unwrap();
            [KernelLimit::SocketBufferSize, KernelLimit::ReceiveQueue]
                .map(|limit| limits.contains(&limit))
        };
        assert_eq!(sample_limits(0), [true, false]);
        for _ in 0..100 {
            socket.send_to(&[0; 1000], socket.local_addr().unwrap()).unwrap();
        }
        assert_eq!([2, 60, 62].map(sample_limits), [[true, true], [true, true], [true, false]]);
    }

    #[test]
    fn sums_the_overflows_of_all_cpus() {
        let table =
            "entries  allocs table_fulls\n00000400 00000001 0000000a\n00000400 00000002 00000010\n";
        assert_eq!(sum_column(table, "table_fulls"), Some(26));
        assert_eq!(sum_column(table, "absent"), None);
    }
}
