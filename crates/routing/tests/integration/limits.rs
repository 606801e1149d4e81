use prost::Message;
use quayvox_routing::operation::AddHeadset;
use quayvox_routing::*;

#[derive(Default)]
struct Routes {
    snapshot: Snapshot,
    usage: Usage,
}

impl Routes {
    fn apply_operations(
        &mut self,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Result<(), String> {
        let applied = self.snapshot.apply_change(&operations.into_iter().collect()).unwrap();
        self.usage =
            self.usage.check_limits(&self.snapshot, &applied).map_err(|error| error.to_string())?;
        self.snapshot = applied.snapshot;
        Ok(())
    }

    /// Adds entities until not one more fits, and returns their number and the last error.
    fn fill_to_limit(
        &mut self,
        mut batch_size: usize,
        build_operations: impl Fn(usize) -> Vec<Operation>,
    ) -> (usize, String) {
        let mut count = 0;
        loop {
            match self.apply_operations((count..count + batch_size).flat_map(&build_operations)) {
                Ok(()) => count += batch_size,
                Err(message) if batch_size == 1 => return (count, message),
                Err(_) => batch_size /= 10,
            }
        }
    }
}

fn format_long_name(index: usize) -> String {
    format!("{index:0128}")
}

#[test]
fn users_and_channels_stop_at_their_limits() {
    let add_user: fn(&str) -> Operation = Operation::add_user;
    for (add_entity, limit) in
        [(add_user, MAX_USER_COUNT), (Operation::add_channel, MAX_CHANNEL_COUNT)]
    {
        let (count, message) =
            Routes::default().fill_to_limit(1000, |index| vec![add_entity(&index.to_string())]);
        assert_eq!(count, limit);
        assert!(
            message.ends_with(&format!("to {}, above the limit of {limit}", limit + 1)),
            "{message}"
        );
    }
}

#[test]
fn memberships_stop_at_their_limit_and_moves_continue() {
    let mut routes = Routes::default();
    routes
        .apply_operations((0..=200).map(|index| Operation::add_channel(&index.to_string())))
        .unwrap();
    routes
        .apply_operations((0..5100).map(|index| Operation::add_user(&index.to_string())))
        .unwrap();
    let (count, _) = routes.fill_to_limit(10_000, |index| {
        vec![Operation::join_channel(&(index / 200).to_string(), &(index % 200).to_string(), true)]
    });
    assert_eq!(count, MAX_MEMBERSHIP_COUNT);
    routes.apply_operations([Operation::move_user("0", "0", "200")]).unwrap();
}

#[test]
fn routes_with_long_names_stop_below_their_size_limit() {
    let mut routes = Routes::default();
    routes
        .apply_operations((0..1000).map(|index| Operation::add_user(&format_long_name(index))))
        .unwrap();
    routes
        .apply_operations((0..10_000).map(|index| Operation::add_channel(&index.to_string())))
        .unwrap();
    routes
        .apply_operations((1000..2000).map(|index| Operation::add_user(&format_long_name(index))))
        .unwrap();
    let (_, message) = routes.fill_to_limit(10_000, |index| {
        vec![Operation::join_channel(
            &format_long_name(index % 2000),
            &(index / 40).to_string(),
            false,
        )]
    });
    assert!(message.contains("of all routes"), "{message}");
    assert!((MAX_ROUTES_SIZE * 3 / 4..MAX_ROUTES_SIZE).contains(&routes.snapshot.encode().len()));
    assert_eq!(routes.usage, Usage::new(&routes.snapshot));
}

#[test]
fn a_view_stops_below_its_limit_and_one_above_it_may_stay() {
    let mut routes = Routes::default();
    routes.apply_operations(["all", "lift"].map(Operation::add_channel)).unwrap();
    let add_speaker = |index, channel| {
        let name = format_long_name(index);
        vec![Operation::add_user(&name), Operation::join_channel(&name, channel, false)]
    };
    let (count, message) = routes.fill_to_limit(10_000, |index| add_speaker(index, "all"));
    assert!(message.contains("hears"), "{message}");
    let view_size = routes.snapshot.build_view(UserId(1)).unwrap().diff(None).encoded_len();
    assert!((MAX_VIEW_SIZE * 3 / 4..MAX_VIEW_SIZE).contains(&view_size));
    routes.apply_operations(add_speaker(count, "lift")).unwrap();
    let join = Operation::join_channel(&format_long_name(count), "all", true);
    assert!(routes.apply_operations([join.clone()]).is_err());

    // Routes from before the limits.
    routes.snapshot = routes.snapshot.apply_change(&join.into()).unwrap().snapshot;
    routes.usage = Usage::new(&routes.snapshot);
    routes.apply_operations([Operation::mute_user(&format_long_name(count))]).unwrap();
}

#[test]
fn the_largest_rights_leave_room_for_a_certificate_in_a_headsets_message() {
    let (mut routes, user) = (Routes::default(), "\u{20000}".repeat(MAX_NAME_LENGTH));
    routes.snapshot.revision = Revision::new(u32::MAX, 1 << 34);
    let channels = (0..MAX_CHANNELS_PER_USER).flat_map(|index| {
        let (name, headset) = (format_long_name(index), u32::MAX - index as u32);
        [
            Operation::add_channel(&name),
            Operation::join_channel(&user, &name, false),
            AddHeadset { user: user.clone(), headset }.into(),
        ]
    });
    routes.apply_operations([Operation::add_user(&user)].into_iter().chain(channels)).unwrap();
    let rights = routes.snapshot.extract_rights(&routes.snapshot.users[&UserId(1)]);
    assert!(rights.encoded_len() < 13 << 10, "{}", rights.encoded_len());
}
