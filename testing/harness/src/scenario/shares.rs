//! Divides users, members and talker time by Zipf weights.

use crate::random::compute_zipf_weights;
use crate::scenario::ChannelGroup;

/// Divides `total` into `count` descending integers of at least `minimum`, in Zipf proportion.
pub(crate) fn apportion_by_zipf(
    total: usize,
    count: usize,
    skew: f64,
    minimum: usize,
) -> Vec<usize> {
    let weights = compute_zipf_weights(count, skew);
    let mut remaining_weight: f64 = weights.iter().sum();
    let mut remaining = total;
    let mut sizes = vec![0; count];
    // Smallest first, so that raising a part to `minimum` takes from the larger parts.
    for index in (1..count).rev() {
        let exact_size = remaining as f64 * weights[index] / remaining_weight;
        sizes[index] = (exact_size.round() as usize).clamp(minimum, remaining - index * minimum);
        remaining -= sizes[index];
        remaining_weight -= weights[index];
    }
    sizes[0] = remaining;
    sizes.sort_unstable_by(|left, right| right.cmp(left));
    sizes
}

impl ChannelGroup {
    pub(crate) fn compute_channel_sizes(&self) -> Vec<usize> {
        apportion_by_zipf(self.member_count, self.channel_count, self.size_skew, 2)
    }

    pub(crate) fn count_speakers(&self, channel_size: usize) -> usize {
        match self.talkers_per_channel {
            0 => channel_size,
            limit => limit.min(channel_size),
        }
    }

    /// Returns the most simultaneous talkers of each channel.
    pub(crate) fn compute_talker_capacities(&self) -> Vec<f64> {
        let sizes = self.compute_channel_sizes().into_iter();
        sizes.map(|size| self.count_speakers(size).min(self.max_overlap) as f64).collect()
    }

    /// Returns each channel's share of `active_talkers`; a capped channel's excess goes to the others.
    pub(crate) fn compute_talker_shares(&self) -> Vec<f64> {
        let weights = compute_zipf_weights(self.channel_count, self.activity_skew);
        let mut shares = self.compute_talker_capacities();
        let mut order: Vec<usize> = (0..self.channel_count).collect();
        let get_saturation = |index: usize| shares[index] / weights[index];
        order.sort_by(|&left, &right| get_saturation(left).total_cmp(&get_saturation(right)));
        let (mut remaining, mut remaining_weight) =
            (self.active_talkers, weights.iter().sum::<f64>());
        for index in order {
            let fraction = weights[index] / remaining_weight.max(weights[index]);
            shares[index] = shares[index].min(remaining * fraction);
            remaining -= shares[index];
            remaining_weight -= weights[index];
        }
        shares
    }
}
