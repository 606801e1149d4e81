//! CUBIC with a minimum window, and an exemption for probes. It also reports each packet's
//! outcome, from which `TransferQueue` derives its rate.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quayvox_protocol::transport::compute_min_window;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, CubicConfig};
use web_time::Instant;

const MAX_OUTCOME_COUNT: usize = 4096;

pub(super) enum PacketOutcome {
    Acknowledged { sent_at: Instant, size: usize },
    Lost { sent_at: Instant, size: usize },
}

thread_local! {
    /// quinn gives a connection no access to its controller, which therefore reports through this.
    static OUTCOMES: RefCell<Vec<PacketOutcome>> = const { RefCell::new(Vec::new()) };
}

/// Call it directly after each input to a connection. It visits the outcomes of that input.
pub(super) fn drain_outcomes(visit: impl FnMut(PacketOutcome)) {
    OUTCOMES.with_borrow_mut(|outcomes| outcomes.drain(..).for_each(visit));
}

fn report_outcome(outcome: PacketOutcome) {
    OUTCOMES.with_borrow_mut(|outcomes| {
        // The handshake thread never drains.
        if outcomes.len() < MAX_OUTCOME_COUNT {
            outcomes.push(outcome);
        }
    });
}

/// Creates the controllers of one transport.
#[derive(Default)]
pub(super) struct CongestionControl {
    is_suspended: AtomicBool,
}

impl CongestionControl {
    /// Runs `send_probe` with an unlimited window. After an outage the window is full of lost
    /// packets, and only the acknowledgement of a new packet reveals that.
    pub fn suspend_during<T>(&self, send_probe: impl FnOnce() -> T) -> T {
        self.is_suspended.store(true, Ordering::Relaxed);
        let result = send_probe();
        self.is_suspended.store(false, Ordering::Relaxed);
        result
    }
}

impl ControllerFactory for CongestionControl {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(compute_min_window(Duration::ZERO));
        Box::new(BoundedCubic {
            cubic: Arc::new(config).build(now, current_mtu),
            control: self,
            min_window: compute_min_window(Duration::ZERO),
        })
    }
}

struct BoundedCubic {
    cubic: Box<dyn Controller>,
    control: Arc<CongestionControl>,
    min_window: u64,
}

impl Controller for BoundedCubic {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.cubic.on_ack(now, sent, bytes, app_limited, rtt);
        self.min_window = compute_min_window(rtt.min());
        report_outcome(PacketOutcome::Acknowledged { sent_at: sent, size: bytes as usize });
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.cubic.on_congestion_event(now, sent, is_persistent, lost_bytes);
        report_outcome(PacketOutcome::Lost { sent_at: sent, size: lost_bytes as usize });
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.cubic.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        let is_suspended = self.control.is_suspended.load(Ordering::Relaxed);
        self.cubic.window().max(if is_suspended { u32::MAX.into() } else { self.min_window })
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), control: self.control.clone(), ..*self })
    }

    fn initial_window(&self) -> u64 {
        compute_min_window(Duration::ZERO)
    }

    fn into_any(self: Box<Self>) -> Box<dyn std::any::Any> {
        self
    }
}
