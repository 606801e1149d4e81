//! The traffic mix of `peak`, in blocks of 500 headsets.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

pub const BLOCK_SIZE: usize = 500;
const CREW_COUNT: usize = 119;
const CREW_TALKER_COUNT: usize = 78;
const DISPATCH_TALKER_COUNT: usize = 2;
const DISPATCH_LISTENER_COUNT: usize = 162;

#[derive(Clone, Copy, PartialEq)]
pub enum ChannelClass {
    Ordinary,
    Priority,
    SafetyCritical,
}

/// All blocks are alike, so each index in a field is relative to a block.
#[derive(Clone)]
pub struct Population {
    pub size: usize,
    has_priority: bool,
    /// The members of each channel. The last one is dispatch.
    channels: Vec<Vec<usize>>,
    /// The channel in which each headset may speak.
    home_channels: Vec<usize>,
    talkers: Vec<usize>,
}

impl Population {
    pub fn new(size: usize, has_priority: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        let sum_weights = |count| (1..=count).map(|rank| (rank as f64).powf(-0.3)).sum::<f64>();
        let scale = (BLOCK_SIZE - DISPATCH_TALKER_COUNT) as f64 / sum_weights(CREW_COUNT);
        let get_boundary =
            |index| DISPATCH_TALKER_COUNT + (sum_weights(index) * scale).round() as usize;
        let mut channels: Vec<Vec<_>> = (0..CREW_COUNT)
            .map(|index| (get_boundary(index)..get_boundary(index + 1)).collect())
            .collect();
        let mut home_channels = vec![CREW_COUNT; BLOCK_SIZE];
        for (channel, members) in channels.iter().enumerate() {
            members.iter().for_each(|member| home_channels[*member] = channel);
        }
        let mut members: Vec<_> = (DISPATCH_TALKER_COUNT..BLOCK_SIZE).collect();
        members.shuffle(&mut rng);
        channels.push(
            (0..DISPATCH_TALKER_COUNT).chain(members[..DISPATCH_LISTENER_COUNT].to_vec()).collect(),
        );
        members.shuffle(&mut rng);
        let mut talker_counts = [0; CREW_COUNT];
        members.retain(|member| {
            talker_counts[home_channels[*member]] += 1;
            talker_counts[home_channels[*member]] <= 3
        });
        let talkers =
            (0..DISPATCH_TALKER_COUNT).chain(members[..CREW_TALKER_COUNT].to_vec()).collect();
        Self { size, has_priority, channels, home_channels, talkers }
    }

    pub fn count_channels(&self) -> usize {
        self.size / BLOCK_SIZE * self.channels.len()
    }

    pub fn iter_members(&self, channel: usize) -> impl Iterator<Item = usize> {
        let (block, index) = (channel / self.channels.len(), channel % self.channels.len());
        self.channels[index].iter().map(move |member| block * BLOCK_SIZE + member)
    }

    pub fn get_home_channel(&self, headset: usize) -> usize {
        headset / BLOCK_SIZE * self.channels.len() + self.home_channels[headset % BLOCK_SIZE]
    }

    /// Returns whether the members of `channel` include some who only listen.
    pub fn is_dispatch(&self, channel: usize) -> bool {
        channel % self.channels.len() == CREW_COUNT
    }

    /// With priority, a tenth of the crews has each higher class, as has a quarter of dispatch.
    pub fn get_class(&self, channel: usize) -> ChannelClass {
        let block = channel / self.channels.len();
        match channel % 10 {
            _ if !self.has_priority => ChannelClass::Ordinary,
            _ if self.is_dispatch(channel) && block.is_multiple_of(4) => ChannelClass::Priority,
            3 => ChannelClass::Priority,
            6 => ChannelClass::SafetyCritical,
            _ => ChannelClass::Ordinary,
        }
    }

    pub fn is_talker(&self, headset: usize) -> bool {
        self.talkers.contains(&(headset % BLOCK_SIZE))
    }

    pub fn has_priority_speech(&self, talker: usize) -> bool {
        self.get_class(self.get_home_channel(talker)) != ChannelClass::Ordinary
    }

    pub fn is_heard(&self, talker: usize, listener: usize) -> bool {
        talker != listener
            && self.iter_members(self.get_home_channel(talker)).any(|member| member == listener)
    }

    /// Yields, for each talker that `listener` hears, whether its speech has priority.
    pub fn iter_stream_priorities(&self, listener: usize) -> impl Iterator<Item = bool> {
        let talkers =
            self.talkers.iter().map(move |talker| listener / BLOCK_SIZE * BLOCK_SIZE + talker);
        talkers
            .filter(move |talker| self.is_heard(*talker, listener))
            .map(|talker| self.has_priority_speech(talker))
    }
}
