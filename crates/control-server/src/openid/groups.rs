//! Maps the provider's groups to a role and sites.

use std::collections::BTreeSet;

use anyhow::ensure;
use quayvox_control::AccessRole;
use quayvox_node::config::{OpenIdGroup, OpenIdRole};
use quayvox_routing::Topology;

#[derive(Debug, PartialEq)]
pub struct Rights {
    pub role: AccessRole,
    /// Site ids; empty means all.
    pub sites: Vec<u32>,
}

pub fn validate_groups(mappings: &[OpenIdGroup]) -> anyhow::Result<()> {
    ensure!(!mappings.is_empty(), "groups must map at least one group to a role");
    for OpenIdGroup { name, role, sites } in mappings {
        ensure!(
            *role == OpenIdRole::Dispatcher || sites.is_empty(),
            "sites limit only a dispatcher, but group {name:?} has sites and another role"
        );
    }
    Ok(())
}

/// Returns the highest role of `groups`, at the sites of each group with that role. A site that does
/// not exist grants nothing, and neither does a group with only such sites.
pub fn map_groups(
    mappings: &[OpenIdGroup],
    groups: &[String],
    topology: &Topology,
) -> Option<Rights> {
    let matches =
        mappings.iter().filter(|group| groups.contains(&group.name)).filter_map(|group| {
            let sites = group.sites.iter().filter_map(|name| Some(topology.find_site(name)?.id.0));
            let sites = Vec::from_iter(sites);
            (sites.is_empty() == group.sites.is_empty()).then_some((group.role, sites))
        });
    let mut matches = Vec::from_iter(matches);
    let role = matches.iter().map(|(role, _)| *role).max()?;
    matches.retain(|(own_role, _)| *own_role == role);
    if matches.iter().any(|(_, sites)| sites.is_empty()) {
        matches.clear();
    }
    let sites = BTreeSet::from_iter(matches.into_iter().flat_map(|(_, sites)| sites));
    let role = match role {
        OpenIdRole::Viewer => AccessRole::Viewer,
        OpenIdRole::Dispatcher => AccessRole::Dispatcher,
        OpenIdRole::Admin => AccessRole::Admin,
    };
    Some(Rights { role, sites: Vec::from_iter(sites) })
}

#[cfg(test)]
mod tests {
    use quayvox_routing::operation::AddSite;
    use quayvox_routing::{Change, Snapshot};

    use super::*;

    fn map_names(groups: &[&str]) -> Option<Rights> {
        let sites = ["North", "South"].map(|name| AddSite { name: name.into() });
        let snapshot =
            Snapshot::default().apply_change(&Change::from_iter(sites)).unwrap().snapshot;
        let mappings = [
            ("staff", OpenIdRole::Viewer, None),
            ("north", OpenIdRole::Dispatcher, Some("north")),
            ("south", OpenIdRole::Dispatcher, Some("South")),
            ("closed", OpenIdRole::Dispatcher, Some("East")),
            ("port", OpenIdRole::Dispatcher, None),
            ("it", OpenIdRole::Admin, None),
        ];
        let mappings = mappings.map(|(name, role, site)| OpenIdGroup {
            name: name.into(),
            role,
            sites: Vec::from_iter(site.map(String::from)),
        });
        let groups = Vec::from_iter(groups.iter().map(|name| name.to_string()));
        map_groups(&mappings, &groups, &snapshot.topology)
    }

    #[test]
    fn the_highest_role_applies_at_the_sites_of_its_own_groups() {
        for (groups, role, sites) in [
            (&["staff"][..], AccessRole::Viewer, &[][..]),
            (&["staff", "north"], AccessRole::Dispatcher, &[0]),
            (&["south", "north"], AccessRole::Dispatcher, &[0, 1]),
            (&["north", "port"], AccessRole::Dispatcher, &[]),
            (&["north", "closed"], AccessRole::Dispatcher, &[0]),
            (&["staff", "closed"], AccessRole::Viewer, &[]),
            (&["north", "it"], AccessRole::Admin, &[]),
        ] {
            assert_eq!(map_names(groups), Some(Rights { role, sites: sites.into() }));
        }
    }

    #[test]
    fn an_unmapped_group_grants_nothing() {
        assert_eq!(map_names(&[]), None);
        assert_eq!(map_names(&["lashers", "IT"]), None);
    }

    #[test]
    fn an_unknown_site_never_becomes_all_sites() {
        assert_eq!(map_names(&["closed"]), None);
    }
}
