//! Rejected requests take no version, so relays get their digests apart from the deltas.

use std::collections::BTreeSet;

/// Identifies recently rejected requests, for a control group whose disks have all rolled back.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RejectionDigests {
    /// Oldest first.
    #[prost(fixed64, repeated, tag = "1")]
    pub digests: Vec<u64>,
    /// The greatest time in a current control node's administration log, or 0. Most of its records
    /// take no version, so only this shows that a rollback has lost some.
    #[prost(int64, optional, tag = "2")]
    pub administration_time_ms: Option<i64>,
}

impl RejectionDigests {
    /// A control node distributes this many.
    pub const MAX_COUNT: usize = 4096;
    /// Leaves room for the older list of a control node that lags.
    const MAX_MERGED_COUNT: usize = 2 * Self::MAX_COUNT;

    /// Appends those of `digests` that are new, and returns whether there were any.
    pub fn merge_digests(&mut self, digests: impl IntoIterator<Item = u64>) -> bool {
        let old_count = self.digests.len();
        let mut known = BTreeSet::from_iter(self.digests.iter().copied());
        self.digests.extend(digests.into_iter().filter(|digest| known.insert(*digest)));
        let new_count = self.digests.len();
        self.digests.drain(..new_count.saturating_sub(Self::MAX_MERGED_COUNT));
        new_count > old_count
    }
}

#[test]
fn keeps_the_newest_distinct_digests() {
    let (mut rejections, limit) =
        (RejectionDigests::default(), RejectionDigests::MAX_MERGED_COUNT as u64);
    assert!(rejections.merge_digests(0..limit));
    assert!(!rejections.merge_digests([5, 6]));
    assert!(rejections.merge_digests([5, limit]));
    assert_eq!(rejections.digests, Vec::from_iter(1..=limit));
}
