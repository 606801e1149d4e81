//! Plays an audio file to a channel, as a user who exists for that time. See `journal/announcements.md`.

#[cfg(feature = "audio")]
mod player;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quayvox_control::{ChangeCommand, Command, Request};
use quayvox_node::pki::{Subject, TlsCredentials};
use quayvox_protocol::transport::Identity;
use quayvox_routing::operation::RemoveUser;
use quayvox_routing::{Change, ChannelId, HeadsetId, Operation, SiteId, Topology, User, UserId};
use tokio::sync::oneshot;

use crate::Server;
use crate::http::HttpResult;

pub const FRAME_DURATION: Duration = Duration::from_millis(20);

/// What the player needs to connect.
#[cfg_attr(not(feature = "audio"), expect(dead_code))]
pub struct Talker {
    user: UserId,
    headset: HeadsetId,
    channel: ChannelId,
    /// The control node's own, because the speech starts there.
    site: SiteId,
    topology: Arc<Topology>,
    tls: TlsCredentials,
}

impl Talker {
    /// `user` has one headset and one channel.
    pub(crate) fn new(server: &Server, user: &User, channel: ChannelId) -> HttpResult<Self> {
        let state = server.control.get_state();
        let topology = &state.snapshot.topology;
        let identity = Identity::Headset { user: user.id, headset: user.headsets[0] };
        let policy = server.authorities.get_policy(topology);
        let subject = Subject::from_issue_time(identity, server.control.get_time().into());
        let tls = server
            .authorities
            .load_signer(policy.select_issuer(identity))?
            .issue_credentials(&subject)?;
        Ok(Self {
            user: user.id,
            headset: user.headsets[0],
            channel,
            site: topology.nodes.get(&state.status.node).map(|node| node.site).unwrap_or_default(),
            topology: topology.omit_recorders_and_bridges().into(),
            tls: TlsCredentials { ca_certificate: policy.trusted.to_pem(), ..tls },
        })
    }
}

/// Blocks until the end. It calls `report_start` before the first frame.
#[cfg(feature = "audio")]
fn play_frames(
    talker: &Talker,
    frames: &[Bytes],
    report_start: impl FnOnce(),
) -> anyhow::Result<()> {
    let mut player = player::Player::connect(talker)?;
    report_start();
    let result = player.play_frames(frames);
    player.disconnect();
    result
}

#[cfg(not(feature = "audio"))]
fn play_frames(_: &Talker, _: &[Bytes], _: impl FnOnce()) -> anyhow::Result<()> {
    Err(quayvox_audio_file::TranscodeError::NoEncoder.into())
}

/// Plays `frames`, and removes the talker. `start` gets the result of the connection.
pub(crate) async fn run_announcement(
    server: &Server,
    actor: &str,
    (talker, frames): (Talker, Vec<Bytes>),
    description: &str,
    start: oneshot::Sender<anyhow::Result<()>>,
) {
    let submit_command = async |command| {
        let request = Request::new(quayvox_api::generate_key(), command);
        let result =
            server.control.submit_request(Request { actor: actor.into(), ..request }).await;
        // The talker's expiry removes it then.
        result
            .inspect_err(|error| {
                tracing::warn!(error = error.0.message, "cannot record an announcement")
            })
            .ok()
    };
    let (user, headset) = (talker.user, talker.headset);
    let play = tokio::task::spawn_blocking(move || {
        let mut start = Some(start);
        let result =
            play_frames(&talker, &frames, || drop(start.take().map(|start| start.send(Ok(())))));
        (result, start)
    });
    let (_, played) = tokio::join!(
        submit_command(Command::LogAdministration(format!("announce {description}"))),
        play
    );
    let (result, start) = played.expect("a panic aborts the process");
    let state = server.control.get_state();
    if let Some(user) =
        state.snapshot.users.get(&user).filter(|user| user.headsets.contains(&headset))
    {
        let change = Change::from(Operation::from(RemoveUser { user: user.name.to_string() }));
        let base_version = Some(state.snapshot.revision.version.0);
        submit_command(ChangeCommand { base_version, ..ChangeCommand::new(&change) }.into()).await;
    }
    if let Err(error) = result {
        submit_command(Command::LogAdministration(format!(
            "fail to announce {description}: {error:#}"
        )))
        .await;
        // The client may have disconnected.
        let _ = start.map(|start| start.send(Err(error)));
    }
}
