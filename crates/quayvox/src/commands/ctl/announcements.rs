//! `ctl announce`.

use std::path::PathBuf;

use quayvox_api::types::{Announcement, AnnouncementQuery};

use super::Context;
use super::rosters::build_upload;

#[derive(clap::Args)]
pub struct AnnounceArguments {
    channel: String,
    /// WAV, MP3, M4A, Ogg or FLAC, of at most 55 s
    file: PathBuf,
    /// The talker that listeners see [default: "Announcement to CHANNEL"]
    #[arg(long)]
    name: Option<String>,
}

pub async fn run_command(arguments: AnnounceArguments, context: &Context) -> anyhow::Result<()> {
    let AnnounceArguments { channel, file, name } = arguments;
    let query =
        serde_json::to_value(AnnouncementQuery { key: context.key.clone(), channel, name })?;
    let format_result = |Announcement { channel, talker, duration_ms, repeated }: &Announcement| {
        let verb =
            if *repeated { "an earlier attempt with this key was to play" } else { "playing" };
        format!("{verb} {:.1} s to {channel:?} as {talker:?}", *duration_ms as f64 / 1000.0)
    };
    context
        .print_response(build_upload(context, "/v1/announcements", &file, &query)?, format_result)
        .await
}
