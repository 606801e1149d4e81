use quayvox_routing::operation::PutBrowserUser;
use quayvox_routing::*;

#[test]
fn browsers_do_not_change_which_channel_is_a_crew() {
    for (browser_count, is_listen_only) in [(0, true), (1, false), (2, true), (63, true)] {
        let mut operations = vec![Operation::add_channel("yard"), Operation::add_channel("gang")];
        operations.extend(["anna", "ben", "carl", "dora"].map(Operation::add_user));
        for (channel, users) in
            [("gang", &["anna", "ben"][..]), ("yard", &["anna", "carl", "dora"])]
        {
            operations
                .extend(users.iter().map(|user| Operation::join_channel(user, channel, false)));
        }
        for name in (0..browser_count).map(|index| format!("desk-{index} (console)")) {
            let join = Operation::join_channel(&name, "gang", is_listen_only);
            operations.extend([PutBrowserUser { name, sites: Vec::new() }.into(), join]);
        }
        let snapshot = Snapshot::default().apply_change(&Change { operations }).unwrap().snapshot;
        let [anna, ben, carl] =
            ["anna", "ben", "carl"].map(|name| snapshot.find_user(name).unwrap().id);
        let crew = snapshot.collect_crew(anna);
        assert!(crew.contains(&ben) && !crew.contains(&carl), "{browser_count} browsers: {crew:?}");
    }
}
