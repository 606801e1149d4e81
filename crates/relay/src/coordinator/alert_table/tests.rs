use super::alert_records::{StoredTable, TABLE_KEY};
use super::*;

const START_TIME: LocalTime = LocalTime::MIN_START;

/// Returns the number of written entries.
fn write_changes(table: &mut AlertTable, entries: &mut Entries) -> usize {
    let writes = std::iter::from_fn(|| table.poll_write());
    let apply_write = |(key, value): (Vec<u8>, Vec<u8>)| match value.is_empty() {
        true => entries.remove(&key),
        false => entries.insert(key, value.into()),
    };
    writes.map(apply_write).count()
}

fn collect_audiences(table: &mut AlertTable, now: LocalTime) -> Vec<AlertAudience> {
    table.poll_output(now, &Snapshot::default(), Default::default(), &[], |_| std::iter::empty());
    std::iter::from_fn(|| table.poll_audience(now)).filter_map(|(_, audience)| audience).collect()
}

fn build_alert(user: u32) -> Alert {
    Alert { id: AlertId { user, nonce: 1 }, ..Alert::default() }
}

fn build_closed_alert(user: u32) -> Alert {
    Alert { is_logged: true, ..build_alert(user).into_acknowledged("dora") }
}

#[test]
fn a_restart_restores_only_voice_that_has_not_expired() {
    let audience_counts = [30, 65].map(|elapsed_s| {
        let (mut table, mut entries) = (AlertTable::default(), Entries::new());
        table.merge_alert(START_TIME, build_closed_alert(1), OfferCause::Forwarded);
        collect_audiences(&mut table, START_TIME);
        write_changes(&mut table, &mut entries);
        table.run_maintenance(START_TIME + Duration::from_secs(elapsed_s), None);
        write_changes(&mut table, &mut entries);
        collect_audiences(&mut AlertTable::load(START_TIME, &entries), START_TIME).len()
    });
    assert_eq!(audience_counts, [1, 0]);
}

#[test]
fn a_restart_keeps_the_recipients() {
    let (mut table, mut entries) = (AlertTable::default(), Entries::new());
    table.merge_alert(START_TIME, build_alert(1), OfferCause::Forwarded);
    write_changes(&mut table, &mut entries);
    table.merge_recipients(&AlertRecipients { id: build_alert(1).id, users: vec![7] });
    write_changes(&mut table, &mut entries);
    let audiences = collect_audiences(&mut AlertTable::load(START_TIME, &entries), START_TIME);
    assert!(audiences[0].recipients.contains(&UserId(7)));
}

#[test]
fn an_acknowledgement_changes_one_entry_and_one_audience() {
    let (mut table, mut entries) = (AlertTable::default(), Entries::new());
    for user in 0..100 {
        table.merge_alert(START_TIME, build_alert(user), OfferCause::Forwarded);
    }
    assert_eq!(collect_audiences(&mut table, START_TIME).len(), 100);
    assert_eq!(write_changes(&mut table, &mut entries), 100);
    table.merge_alert(START_TIME, build_closed_alert(7), OfferCause::Forwarded);
    assert_eq!(collect_audiences(&mut table, START_TIME).len(), 1);
    assert_eq!(write_changes(&mut table, &mut entries), 1);
}

#[test]
fn the_disk_keeps_the_newest_archived_alerts_in_order() {
    let (mut table, mut entries) = (AlertTable::default(), Entries::new());
    let mut now = START_TIME;
    for users in [100..4196, 0..100] {
        for user in users {
            table.merge_alert(now, build_closed_alert(user), OfferCause::Forwarded);
        }
        now += CLOSED_RETENTION;
        table.run_maintenance(now, None);
        write_changes(&mut table, &mut entries);
    }
    let closed = AlertTable::load(now, &entries).collect_closed_alerts(now).alerts;
    assert!(closed.iter().map(|alert| alert.id.user).eq((200..4196).chain(0..100)));
    assert_eq!(entries.len(), 4096);
}

#[test]
fn the_table_of_release_0_2_1_is_converted() {
    let stored = StoredTable {
        alerts: vec![build_alert(1)],
        archive: vec![build_closed_alert(2)],
        press_times_ms: vec![1000],
        uncorrected_ids: Vec::new(),
        recipients: vec![AlertRecipients { id: build_alert(1).id, users: vec![7] }],
    };
    let mut entries = Entries::from_iter([(TABLE_KEY.into(), stored.encode_to_vec().into())]);
    let mut table = AlertTable::load(START_TIME, &entries);
    table.set_wall_clock(START_TIME, 61_000);
    write_changes(&mut table, &mut entries);
    assert!(!entries.contains_key(TABLE_KEY));

    let mut table = AlertTable::load(START_TIME, &entries);
    table.set_wall_clock(START_TIME, 61_000);
    assert_eq!(table.collect_closed_alerts(START_TIME).alerts, [build_closed_alert(2)]);
    assert!(collect_audiences(&mut table, START_TIME)[0].recipients.contains(&UserId(7)));
    let now = START_TIME + LOG_ANSWER_TIMEOUT;
    let estimate = table.entries[&build_alert(1).id].build_estimate(now, table.wall_offset);
    assert_eq!(estimate.age_ms, 60_250);
}

#[test]
fn repeated_offers_are_paced_and_reach_every_alert() {
    let (mut table, mut now) = (AlertTable::default(), START_TIME);
    for user in 0..400 {
        let alert = Alert { is_logged: user != 399, ..build_alert(user) };
        table.merge_alert(now, alert, OfferCause::Forwarded);
    }
    collect_audiences(&mut table, now);
    let mut offered_users = Vec::new();
    for _ in 0..110 {
        now += Duration::from_millis(250);
        table.run_maintenance(now, None);
        let routes = Snapshot::default();
        let output =
            table.poll_output(now, &routes, Default::default(), &[], |_| std::iter::empty());
        assert!(output.offers.len() <= MAX_REPEATED_OFFER_COUNT);
        offered_users.extend(output.offers.iter().map(|(_, alert)| alert.id.user));
    }
    assert!(offered_users[..MAX_REPEATED_OFFER_COUNT].contains(&399));
    assert_eq!(BTreeSet::from_iter(offered_users).len(), 400);
}

#[test]
fn a_change_revisits_only_the_alerts_that_it_can_concern() {
    use quayvox_routing::operation::UpdateUser;
    use quayvox_routing::{Lineage, Operation};
    let users = ["anna", "bo", "carl"].map(Operation::add_user);
    let crew = [Operation::add_channel("crew"), Operation::join_channel("anna", "crew", true)];
    let change = users.into_iter().chain(crew).collect();
    let routes = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
    let promotion =
        UpdateUser { user: "carl".into(), dispatcher: Some(true), ..Default::default() };
    for (operation, expected) in [
        (Operation::mute_user("carl"), vec![]),
        (Operation::mute_user("bo"), vec![2]),
        (Operation::join_channel("carl", "crew", false), vec![1]),
        (promotion.into(), vec![1, 2]),
    ] {
        let mut table = AlertTable::default();
        for user in [1, 2] {
            table.merge_alert(START_TIME, build_alert(user), OfferCause::Forwarded);
        }
        collect_audiences(&mut table, START_TIME);
        let applied = routes.apply_change(&operation.into()).unwrap();
        table.invalidate_routes(&applied.affected, [&routes, &applied.snapshot]);
        table.run_maintenance(START_TIME, Some(&applied.snapshot));
        assert_eq!(Vec::from_iter(table.pending_ids.iter().map(|id| id.user)), expected);
    }
}
