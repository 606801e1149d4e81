//! Limits on the totals of a snapshot, so that it fits into a message, a backup and each headset.

use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::*;

pub const MAX_USER_COUNT: usize = 200_000;
pub const MAX_CHANNEL_COUNT: usize = 20_000;
pub const MAX_MEMBERSHIP_COUNT: usize = 1_000_000;
/// In bytes. A restore puts the routes into one log entry of at most 60 MiB.
pub const MAX_ROUTES_SIZE: usize = 48 << 20;
/// In bytes. A message to a headset has at most 8 MiB, and an update also lists removed speakers.
pub const MAX_VIEW_SIZE: usize = 4 << 20;

// Upper bounds on encoded sizes, names aside. They are constant, so a mute or a move adds nothing.
const USER_SIZE: usize = 64;
const CHANNEL_SIZE: usize = 48;
const SPEAKER_SIZE: usize = 36;
const ID_SIZE: usize = 5;
const PATCH_LINK_SIZE: usize = 20;
/// Both sides of a sign-in. It is charged to the device, so that no limit refuses a sign-in.
const HOLDING_SIZE: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the change would raise {measure} to {value}, above the limit of {limit}")]
pub struct LimitError {
    measure: String,
    value: usize,
    limit: usize,
}

/// The totals of one snapshot. Cloned in constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    membership_count: usize,
    routes_size: usize,
    slice_sizes: OrdMap<ChannelId, usize>,
}

impl Usage {
    pub fn new(snapshot: &Snapshot) -> Self {
        Self::default().measure_change(&Snapshot::default(), snapshot)
    }

    /// Returns the usage of `after`, in time proportional to its difference from `before`.
    pub fn measure_change(&self, before: &Snapshot, after: &Snapshot) -> Self {
        let mut usage = self.clone();
        let count_channels = |user: &Arc<User>| user.channels.len();
        let measure_user = |user: &Arc<User>| {
            let id_count = user.channels.len() + user.headsets.len() + user.sites.len();
            let number_size = user.number.as_ref().map_or(0, |number| ID_SIZE + number.len());
            let holding_size = if user.kind == UserKind::Device { HOLDING_SIZE } else { 0 };
            USER_SIZE + user.name.len() + number_size + holding_size + ID_SIZE * id_count
        };
        let measure_slice =
            |slice: &ChannelSlice| slice.name.len() + PATCH_LINK_SIZE * slice.patches.len();
        usage.membership_count =
            update_sum(self.membership_count, [&before.users, &after.users], count_channels);
        usage.routes_size =
            update_sum(self.routes_size, [&before.users, &after.users], measure_user);
        for id in snapshot::collect_changed_keys(&before.channels, &after.channels, true) {
            let old_size = usage.slice_sizes.remove(&id);
            usage.routes_size -= old_size.unwrap_or(0);
            let Some(new) = after.channels.get(&id) else { continue };
            let old = before.channels.get(&id).map(|old| old.slice.clone()).unwrap_or_default();
            let size = update_sum(
                old_size.unwrap_or(CHANNEL_SIZE) + measure_slice(new) - measure_slice(&old),
                [&old.speakers, &new.speakers],
                |speaker| SPEAKER_SIZE + speaker.name.len(),
            );
            usage.slice_sizes.insert(id, size);
            usage.routes_size += size;
        }
        usage
    }

    /// Fails if the change raises a total above its limit. A total that is already above it may
    /// stay or fall. `self` is the usage of `before`, and the result is the usage after the change.
    pub fn check_limits(&self, before: &Snapshot, applied: &Applied) -> Result<Self, LimitError> {
        let (after, usage) = (&applied.snapshot, self.measure_change(before, &applied.snapshot));
        for (measure, previous, value, limit) in [
            ("the number of users", before.users.len(), after.users.len(), MAX_USER_COUNT),
            (
                "the number of channels",
                before.channels.len(),
                after.channels.len(),
                MAX_CHANNEL_COUNT,
            ),
            (
                "the number of memberships",
                self.membership_count,
                usage.membership_count,
                MAX_MEMBERSHIP_COUNT,
            ),
            (
                "the size in bytes of all routes",
                self.routes_size,
                usage.routes_size,
                MAX_ROUTES_SIZE,
            ),
        ] {
            if value > limit.max(previous) {
                return Err(LimitError { measure: measure.into(), value, limit });
            }
        }
        if usage.routes_size <= MAX_VIEW_SIZE {
            return Ok(usage);
        }
        let mut grown = applied.affected.clone();
        grown.slices.retain(|id| usage.slice_sizes.get(id) > self.slice_sizes.get(id));
        for user in grown.collect_view_users(after).iter().filter_map(|id| after.users.get(id)) {
            let (value, previous) = (usage.measure_view(after, user), before.users.get(&user.id));
            if value > MAX_VIEW_SIZE
                && previous.is_none_or(|previous| value > self.measure_view(before, previous))
            {
                let measure =
                    format!("the size in bytes of the speakers that user {:?} hears", user.name);
                return Err(LimitError { measure, value, limit: MAX_VIEW_SIZE });
            }
        }
        Ok(usage)
    }

    fn measure_view(&self, snapshot: &Snapshot, user: &User) -> usize {
        snapshot.collect_heard_channels(user).iter().map(|id| self.slice_sizes[id]).sum()
    }
}

/// `sum` is that of `measure` over `old`. Returns the sum over `new`.
fn update_sum<K: Ord, V: PartialEq>(
    sum: usize,
    [old, new]: [&OrdMap<K, V>; 2],
    measure: impl Fn(&V) -> usize,
) -> usize {
    old.diff(new).fold(sum, |sum, item| match item {
        DiffItem::Add(_, value) => sum + measure(value),
        DiffItem::Remove(_, value) => sum - measure(value),
        DiffItem::Update { old, new } => sum + measure(new.1) - measure(old.1),
    })
}
