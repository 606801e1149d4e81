//! Operations as text, for messages and the audit log.

use crate::operation::*;

const SUMMARY_OPERATION_COUNT: usize = 3;

/// Describes the first operations of a change in one line.
pub fn summarize_operations(operations: &[Operation]) -> String {
    let described = operations.iter().take(SUMMARY_OPERATION_COUNT).map(describe_operation);
    let text = described.collect::<Vec<_>>().join("; ");
    match operations.len().saturating_sub(SUMMARY_OPERATION_COUNT) {
        0 => text,
        omitted_count => format!("{text}; and {omitted_count} more"),
    }
}

pub fn describe_operation(operation: &Operation) -> String {
    use Operation as O;
    match operation {
        O::AddSite(AddSite { name }) => format!("add site {name}"),
        O::UpdateSite(UpdateSite { site, active_relays }) => {
            format!("update site {site}{}", format_field("active_relays", &Some(active_relays)))
        }
        O::SetEscalationTimeout(SetEscalationTimeout { site, timeout_s }) => {
            format!("set the escalation timeout of site {site} to {timeout_s} s")
        }
        O::SizeSite(SizeSite { site, relay_count }) => {
            format!("use {relay_count} active relays for the load of site {site}")
        }
        O::RemoveSite(RemoveSite { site }) => format!("remove site {site}"),
        O::AddNode(add) => format!(
            "add {} node {} at {}{}{}",
            add.role(),
            add.name,
            add.site,
            format_field("address", &Some(&add.address)),
            format_field("api_address", &add.api_address)
        ),
        O::UpdateNode(UpdateNode { node, address, api_address, draining }) => format!(
            "update node {node}{}{}{}",
            format_field("address", address),
            format_field("api_address", api_address),
            format_field("draining", draining),
        ),
        O::SetNodeHost(SetNodeHost { node, host }) => {
            format!("set the DNS name of node {node} to {host:?}")
        }
        O::SetNodeRoom(SetNodeRoom { node, room }) => {
            format!("set the room of node {node} to {room:?}")
        }
        O::RotateAuthority(rotation) => {
            format!(
                "rotate to CA {}, phase {} of 4",
                rotation.authority,
                rotation.phase() as i32 + 1
            )
        }
        O::RemoveNode(RemoveNode { node }) => format!("remove node {node}"),
        O::AddUser(AddUser { name, site, number, dispatcher, .. }) => {
            format!(
                "add user {name}{}{}{}",
                format_field("site", site),
                format_field("number", number),
                format_field("dispatcher", &dispatcher.then_some(true))
            )
        }
        O::UpdateUser(UpdateUser { user, name, site, dispatcher, number }) => format!(
            "update user {user}{}{}{}{}",
            format_field("name", name),
            format_field("site", site),
            format_field("dispatcher", dispatcher),
            format_field("number", number),
        ),
        O::RemoveUser(RemoveUser { user }) => format!("remove user {user}"),
        O::AddChannel(add) => format!(
            "add channel {}{}{}{}{}{}",
            add.name,
            format_field("site", &add.site),
            format_field("priority", &add.priority.then_some(true)),
            format_field("safety_critical", &add.safety_critical.then_some(true)),
            format_field("evacuation", &add.evacuation.then_some(true)),
            format_field("recorded", &add.recorded.then_some(true)),
        ),
        O::UpdateChannel(update) => format!(
            "update channel {}{}{}{}{}{}{}",
            update.channel,
            format_field("name", &update.name),
            format_field("site", &update.site),
            format_field("priority", &update.priority),
            format_field("safety_critical", &update.safety_critical),
            format_field("evacuation", &update.evacuation),
            format_field("recorded", &update.recorded),
        ),
        O::AddDevice(AddDevice { label, site, .. }) => {
            format!("add device {label}{}", format_field("site", site))
        }
        O::AddExternalUser(add) => {
            format!("add {} {}{}", add.profile(), add.name, format_field("site", &add.site))
        }
        O::SetHeadsetProfile(set) => {
            format!("make headset {} of {} a {}", set.headset, set.user, set.profile())
        }
        O::AllowPages(AllowPages { channel, allowed }) => {
            format!("{} pages to speak in {channel}", if *allowed { "allow" } else { "forbid" })
        }
        O::ChangeBadge(ChangeBadge { user }) => format!("change the badge of {user}"),
        O::SignIn(SignIn { device, user }) => format!("sign in {user} on {device}"),
        O::SignOut(SignOut { device }) => format!("sign out the holder of {device}"),
        O::AddPatch(AddPatch { channels }) => format!("patch {}", channels.join(" with ")),
        O::RemovePatch(RemovePatch { channel, companions }) => match &companions[..] {
            [] => format!("remove {channel} from its patch"),
            _ => format!("split {channel} with {} from their patch", companions.join(" with ")),
        },
        O::StartCall(StartCall { caller, callee }) => {
            format!("start a call from {caller} to {callee}")
        }
        O::SetLine(SetLine { user, line: None, .. }) => format!("take {user} off its line"),
        O::SetLine(SetLine { user, line: Some(line), .. }) => format!(
            "set up {user} on line {}{}{}",
            line.name,
            format_field("extension", &line.extension),
            format_field(
                "rtp_send",
                &line.radio.as_ref().and_then(|radio| radio.rtp_send.as_ref())
            )
        ),
        O::SetLineCall(SetLineCall { user, call }) => match call {
            Some(call) if call.is_dropped => format!("drop the telephone call of {user}"),
            Some(call) if call.is_outgoing => format!("dial {} as {user}", call.number),
            Some(_) => format!("take the telephone call of {user}"),
            None => format!("end the telephone call of {user}"),
        },
        O::AnswerCall(AnswerCall { user }) => format!("answer the call to {user}"),
        O::EndCall(EndCall { user }) => format!("end the call of {user}"),
        O::PutBrowserUser(PutBrowserUser { name, .. }) => format!("set up browser user {name}"),
        O::RemoveChannel(RemoveChannel { channel }) => format!("remove channel {channel}"),
        O::Join(Join { user, channel, listen_only }) => {
            format!("join {user} to {channel}{}", if *listen_only { " (listen only)" } else { "" })
        }
        O::Leave(Leave { user, channel }) => format!("remove {user} from {channel}"),
        O::Move(Move { user, from, to }) => format!("move {user} from {from} to {to}"),
        O::Mute(Mute { user }) => format!("mute {user}"),
        O::Unmute(Unmute { user }) => format!("unmute {user}"),
        O::AddHeadset(AddHeadset { user, headset }) => format!("enrol headset {headset} of {user}"),
        O::RevokeHeadset(RevokeHeadset { user, headset }) => {
            format!("revoke headset {headset} of {user}")
        }
    }
}

fn format_field(name: &str, value: &Option<impl std::fmt::Display>) -> String {
    value.as_ref().map(|value| format!(", {name} = {value}")).unwrap_or_default()
}
