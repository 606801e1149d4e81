//! Limits on the totals of a snapshot, so that it fits into a message, a backup and each headset.

use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::*;

pub const MAX_USER_COUNT: usize = 200_000;
pub const MAX_CHANNEL_COUNT: usize = 20_000;
pub const MAX_MEMBERSHIP_COUNT: usize = 1_000_000;
/// In bytes. An adoption puts the routes into one log entry of at most 60 MiB.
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
/// A change that has to visit one in this many users visits all, to spare the next changes any visit.
const MAX_TIGHTENING_COST_RATIO: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the change would raise {measure} to {value}, above the limit of {limit}")]
pub struct LimitError {
    measure: String,
    value: usize,
    limit: usize,
}

/// The totals of one snapshot. Cloned in constant time.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    membership_count: usize,
    routes_size: usize,
    slice_sizes: OrdMap<ChannelId, usize>,
    /// No view is larger. While it is within the limit, a change need not visit any listener.
    view_size_bound: usize,
}

/// Ignores the bound, which depends on the history.
impl PartialEq for Usage {
    fn eq(&self, other: &Self) -> bool {
        (self.membership_count, self.routes_size, &self.slice_sizes)
            == (other.membership_count, other.routes_size, &other.slice_sizes)
    }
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
        let mut joined_users = Vec::new();
        for item in before.users.diff(&after.users) {
            let [old, new] = split_item(item);
            usage.membership_count += new.map_or(0, count_channels);
            usage.membership_count -= old.map_or(0, count_channels);
            usage.routes_size += new.map_or(0, measure_user);
            usage.routes_size -= old.map_or(0, measure_user);
            joined_users.extend(new.filter(|new| {
                old.is_none_or(|old| (&old.channels, old.call) != (&new.channels, new.call))
            }));
        }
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
            let growth = size.saturating_sub(old_size.unwrap_or(0));
            usage.view_size_bound = usage.view_size_bound.saturating_add(growth);
            if new.patches != old.patches {
                usage.view_size_bound = usize::MAX;
            }
        }
        if usage.routes_size <= MAX_VIEW_SIZE {
            usage.view_size_bound = usage.routes_size;
        } else if usage.view_size_bound <= MAX_VIEW_SIZE {
            usage.view_size_bound =
                usage.view_size_bound.max(usage.measure_views(after, joined_users));
        }
        usage
    }

    /// Moves from the usage of `before` to that of `after`. Returns false if that may exceed a limit.
    pub(crate) fn try_advance(&mut self, before: &Snapshot, after: &Snapshot) -> bool {
        *self = self.measure_change(before, after);
        self.view_size_bound <= MAX_VIEW_SIZE
            && self.list_totals(after).iter().all(|(_, value, limit)| value <= limit)
    }

    /// Returns the description, the value and the limit of each total.
    fn list_totals(&self, snapshot: &Snapshot) -> [(&'static str, usize, usize); 4] {
        [
            ("the number of users", snapshot.users.len(), MAX_USER_COUNT),
            ("the number of channels", snapshot.channels.len(), MAX_CHANNEL_COUNT),
            ("the number of memberships", self.membership_count, MAX_MEMBERSHIP_COUNT),
            ("the size in bytes of all routes", self.routes_size, MAX_ROUTES_SIZE),
        ]
    }

    /// Fails if the change raises a total above its limit. A total that is already above it may
    /// stay or fall. `self` is the usage of `before`, and the result is the usage after the change.
    pub fn check_limits(&self, before: &Snapshot, applied: &Applied) -> Result<Self, LimitError> {
        let after = &applied.snapshot;
        let mut usage = self.measure_change(before, after);
        let totals = self.list_totals(before).into_iter().zip(usage.list_totals(after));
        for ((_, previous, _), (measure, value, limit)) in totals {
            if value > limit.max(previous) {
                return Err(LimitError { measure: measure.into(), value, limit });
            }
        }
        if usage.view_size_bound <= MAX_VIEW_SIZE {
            return Ok(usage);
        }
        let mut grown = applied.affected.clone();
        grown.slices.retain(|id| usage.slice_sizes.get(id) > self.slice_sizes.get(id));
        let users = grown.collect_view_users(after);
        for user in users.iter().filter_map(|id| after.users.get(id)) {
            let (value, previous) = (usage.measure_view(after, user), before.users.get(&user.id));
            if value > MAX_VIEW_SIZE
                && previous.is_none_or(|previous| value > self.measure_view(before, previous))
            {
                let measure =
                    format!("the size in bytes of the speakers that user {:?} hears", user.name);
                return Err(LimitError { measure, value, limit: MAX_VIEW_SIZE });
            }
        }
        if users.len() >= after.users.len() / MAX_TIGHTENING_COST_RATIO {
            usage.view_size_bound = usage.measure_views(after, after.users.values());
        }
        Ok(usage)
    }

    /// Returns the largest size of the views of `users`.
    fn measure_views<'a>(
        &self,
        snapshot: &Snapshot,
        users: impl IntoIterator<Item = &'a Arc<User>>,
    ) -> usize {
        users.into_iter().map(|user| self.measure_view(snapshot, user)).max().unwrap_or(0)
    }

    fn measure_view(&self, snapshot: &Snapshot, user: &User) -> usize {
        let patched = snapshot.collect_patched_channels(user);
        user.iter_memberships().chain(patched).map(|id| self.slice_sizes[&id]).sum()
    }
}

/// `sum` is that of `measure` over `old`. Returns the sum over `new`.
fn update_sum<K: Ord, V: PartialEq>(
    sum: usize,
    [old, new]: [&OrdMap<K, V>; 2],
    measure: impl Fn(&V) -> usize,
) -> usize {
    old.diff(new)
        .map(split_item)
        .fold(sum, |sum, [old, new]| sum + new.map_or(0, &measure) - old.map_or(0, &measure))
}

/// Returns the old and the new value.
fn split_item<'a, K, V>(item: DiffItem<'a, 'a, K, V>) -> [Option<&'a V>; 2] {
    match item {
        DiffItem::Add(_, value) => [None, Some(value)],
        DiffItem::Remove(_, value) => [Some(value), None],
        DiffItem::Update { old, new } => [Some(old.1), Some(new.1)],
    }
}
