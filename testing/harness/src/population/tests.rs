use std::collections::BTreeSet;

use quayvox_routing::operation::AddNode;
use quayvox_routing::{Lineage, Operation, Snapshot};

use super::*;
use crate::scenario::tests::load_scenario;

/// Returns the state of an empty cluster after the set-up changes.
pub fn build_snapshot(population: &Population) -> Snapshot {
    let sites = population.site_names.iter().map(|name| Operation::add_site(name));
    let nodes = population.nodes.iter().filter(|node| node.room.is_some()).zip(1..);
    let nodes = nodes.map(|(node, port)| AddNode {
        name: node.name.clone(),
        site: population.site_names[node.site].clone(),
        address: format!("192.0.2.1:{port}"),
        ..AddNode::default()
    });
    let changes = std::iter::once(sites.chain(nodes.map(Into::into)).collect())
        .chain(population.build_setup_changes());
    changes.fold(Snapshot::new(Lineage(1)), |snapshot, change| {
        snapshot.apply_change(&change).unwrap().snapshot
    })
}

#[test]
fn builds_groups_as_specified() {
    for name in ["peak", "ten-times", "full-shift", "peer-team", "thousand-nodes"] {
        let scenario = load_scenario(name, &[]);
        let population = Population::new(&scenario);
        let groups =
            population.channels.chunk_by(|left, right| left.group_index == right.group_index);
        for (group, channels) in scenario.channel_groups.iter().zip(groups) {
            let members: Vec<_> = channels.iter().flat_map(|channel| &channel.members).collect();
            let users: BTreeSet<_> = members.iter().map(|member| member.user_index).collect();
            assert_eq!(channels.len(), group.channel_count);
            assert_eq!([members.len(), users.len()], [group.member_count; 2]);
            assert!(users.last() < Some(&population.online_count));
            assert!(channels.iter().rev().is_sorted_by_key(|channel| channel.members.len()));
            assert!(
                channels.is_sorted_by(|left, right| left.talker_share + 1e-9 >= right.talker_share)
            );
            let share_sum: f64 = channels.iter().map(|channel| channel.talker_share).sum();
            assert!((share_sum - group.active_talkers).abs() < 1e-6, "{name}: {share_sum}");
            for channel in channels {
                assert!(
                    channel.members.len() >= 2 && channel.talker_share <= group.max_overlap as f64
                );
                let mut sites =
                    channel.members.iter().map(|member| population.users[member.user_index].site);
                assert!(channel.site.is_none_or(|expected| sites.all(|site| site == expected)));
            }
        }
    }
}

#[test]
fn distributes_users_and_cross_site_channels() {
    let population = Population::new(&load_scenario("peak", &["population.site_skew=1"]));
    let online_users = &population.users[..population.online_count];
    let site_sizes = online_users.chunk_by(|left, right| left.site == right.site).map(<[_]>::len);
    assert_eq!(site_sizes.collect::<Vec<_>>(), [1200, 600, 400, 300]);
    assert_eq!(
        population.channels[..596].iter().filter(|channel| channel.site.is_none()).count(),
        60
    );
}

#[test]
fn fills_oversized_single_site_channel_from_other_sites() {
    let overrides = ["channel_groups.1.cross_site_percent=0", "channel_groups.1.member_count=40"];
    let population = Population::new(&load_scenario("demo", &overrides));
    let members = population.channels.last().unwrap().members.iter();
    assert_eq!(members.filter(|member| population.users[member.user_index].site == 1).count(), 10);
}

#[test]
fn predicts_ids_of_empty_cluster() {
    let population = Population::new(&load_scenario("peak", &[]));
    let (snapshot, mut resolved) = (build_snapshot(&population), population.clone());
    resolved
        .resolve_ids(
            |name| Some(snapshot.find_user(name)?.id),
            |name| Some(snapshot.find_channel(name)?.id),
        )
        .unwrap();
    assert_eq!(resolved, population);
}
