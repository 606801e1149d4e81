//! Who is in which channel, and who talks when. Each client is in one channel, as Mumble requires.

use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::time::LocalTime;

/// Talkers start at random times in the first half of this period, and stop likewise after the run.
const RAMP_DURATION: Duration = Duration::from_millis(600);
const DISPATCH_MEMBER_COUNT: usize = 501;
const MIN_DISPATCH_MEMBER_COUNT: usize = 150;
/// In a scaled workload, one channel in this many has priority.
const PRIORITY_STRIDE: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Shape {
    /// 2,500 clients in 600 channels, 400 talkers
    Teams,
    /// One channel with 500 listeners per talker, 2 talkers
    Dispatch,
    /// The busiest site of `peak`: 800 clients in 190 crews, two dispatch channels, 129 talkers
    Terminal,
    /// The dispatch channel, and 1,999 clients in 480 channels of Zipf sizes; 400 talkers
    Mix,
}

/// Deliveries are reported per class of channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Team,
    Dispatch,
    Priority,
}

pub struct Channel {
    pub members: Range<usize>,
    pub class: Class,
}

pub struct Workload {
    pub channels: Vec<Channel>,
    pub default_talker_count: usize,
}

impl Workload {
    /// Creates `scale` copies of the population of `shape`.
    pub fn new(shape: Shape, scale: usize) -> Self {
        let (sizes, talker_count) = match shape {
            Shape::Teams => (divide_members(2500, 600, 0.0), 400),
            Shape::Dispatch => (vec![DISPATCH_MEMBER_COUNT], 2),
            Shape::Terminal => {
                // The site has a third of the port's dispatch channel, and one of its own.
                (
                    [
                        vec![DISPATCH_MEMBER_COUNT / 3, MIN_DISPATCH_MEMBER_COUNT],
                        divide_members(800, 190, 0.3),
                    ]
                    .concat(),
                    129,
                )
            }
            Shape::Mix => {
                ([vec![DISPATCH_MEMBER_COUNT], divide_members(1999, 480, 0.3)].concat(), 400)
            }
        };
        let mut channels = Vec::<Channel>::new();
        for (index, size) in sizes.repeat(scale).into_iter().enumerate() {
            let start = channels.last().map_or(0, |channel| channel.members.end);
            let class = match size {
                _ if scale > 1 && index % PRIORITY_STRIDE == PRIORITY_STRIDE - 1 => Class::Priority,
                MIN_DISPATCH_MEMBER_COUNT.. => Class::Dispatch,
                _ => Class::Team,
            };
            channels.push(Channel { members: start..start + size, class });
        }
        Self { channels, default_talker_count: talker_count * scale }
    }

    pub fn count_clients(&self) -> usize {
        self.channels.last().map_or(0, |channel| channel.members.end)
    }

    pub fn find_channel_index(&self, client_index: usize) -> usize {
        self.channels.partition_point(|channel| channel.members.end <= client_index)
    }

    /// Yields clients round-robin over the channels: two per round of a dispatch channel, else one.
    fn iter_talkers(&self) -> impl Iterator<Item = (usize, &Channel)> {
        (0..DISPATCH_MEMBER_COUNT).flat_map(|half_round| {
            self.channels.iter().filter_map(move |channel| {
                let rank = match channel.members.len() {
                    MIN_DISPATCH_MEMBER_COUNT.. => half_round,
                    _ if half_round % 2 == 1 => half_round / 2,
                    _ => return None,
                };
                Some((channel.members.clone().nth(rank)?, channel))
            })
        })
    }

    /// Schedules one burst, at a random phase, for each of up to `talker_count` clients.
    pub fn plan_run(&self, talker_count: usize, now: LocalTime, duration: Duration) -> RunPlan {
        let window = now + RAMP_DURATION..now + RAMP_DURATION + duration;
        let create_burst = |(client_index, channel): (usize, &Channel)| {
            let offset = RAMP_DURATION.mul_f64(rand::random_range(0.05..0.5));
            let (members, class) = (channel.members.clone(), channel.class);
            Burst { client_index, members, class, period: now + offset..window.end + offset }
        };
        let bursts = self.iter_talkers().take(talker_count).map(create_burst).collect();
        RunPlan { bursts, end_time: window.end + RAMP_DURATION, window }
    }
}

/// Returns `channel_count` sizes with Zipf exponent `skew` that sum to `member_count`.
fn divide_members(member_count: usize, channel_count: usize, skew: f64) -> Vec<usize> {
    let sum_weights = |count| (1..=count).map(|rank| (rank as f64).powf(-skew)).sum::<f64>();
    let scale = member_count as f64 / sum_weights(channel_count);
    let get_boundary = |index| (sum_weights(index) * scale).round() as usize;
    (0..channel_count).map(|index| get_boundary(index + 1) - get_boundary(index)).collect()
}

#[derive(Clone)]
pub struct Burst {
    pub client_index: usize,
    /// The talker and its listeners.
    pub members: Range<usize>,
    pub class: Class,
    /// Starts at the time of the next frame.
    pub period: Range<LocalTime>,
}

impl Burst {
    pub fn peek_frame_time(&self) -> Option<LocalTime> {
        (!self.period.is_empty()).then_some(self.period.start)
    }

    pub fn pop_frame_time(&mut self, now: LocalTime) -> Option<LocalTime> {
        self.peek_frame_time()
            .filter(|time| *time <= now)
            .inspect(|_| self.period.start += FRAME_DURATION)
    }
}

#[derive(Clone)]
pub struct RunPlan {
    pub bursts: Vec<Burst>,
    /// Frames that are scheduled in this range are measured.
    pub window: Range<LocalTime>,
    pub end_time: LocalTime,
}

impl RunPlan {
    /// Returns the number of measured (frame, listener) pairs in channels of `class`.
    pub fn count_pairs(&self, class: Class) -> u64 {
        let frame_count =
            (self.window.end - self.window.start).as_millis() / FRAME_DURATION.as_millis();
        let bursts = self.bursts.iter().filter(|burst| burst.class == class);
        bursts.map(|burst| (burst.members.len() as u64 - 1) * frame_count as u64).sum()
    }
}
