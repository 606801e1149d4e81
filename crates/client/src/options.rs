//! The options of `quayvox headset`.

use std::net::SocketAddr;
use std::path::PathBuf;

use crate::button_binding::ButtonBinding;
use crate::command::TalkOption;
use crate::sound::{DeviceOptions, Endpoint};

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Site whose relays to try first [default: the site in the credentials file]
    #[arg(long, value_name = "NAME")]
    pub(crate) site: Option<String>,
    /// Local IP address and UDP port; the port may be 0
    #[arg(long, value_name = "ADDRESS")]
    pub(crate) bind: Option<SocketAddr>,
    /// When to send the microphone
    #[arg(long, value_name = "MODE", default_value = "ptt")]
    pub(crate) talk: TalkOption,
    /// Channel to talk on, for a user with several speak rights
    #[arg(long, value_name = "NAME")]
    pub(crate) channel: Option<String>,
    /// A sound device, a WAV file, `none`, or `-` for raw 48 kHz mono s16le on standard input
    /// [default: the default device, or `none` with `--talk off`]
    #[arg(long, value_name = "SOURCE")]
    input: Option<Endpoint>,
    /// A sound device, a WAV file, `none`, or `-` for raw 48 kHz mono s16le on standard output
    #[arg(long, value_name = "SINK", default_value = "default")]
    pub(crate) output: Endpoint,
    #[command(flatten)]
    pub(crate) device: DeviceOptions,
    /// Play no cue sounds; their events are still printed
    #[arg(long)]
    pub(crate) no_cues: bool,
    /// Leave the microphone's level unchanged
    #[arg(long)]
    pub(crate) no_gain_control: bool,
    /// Bind a key of an input device to `talk` or to any command, as in
    /// talk=/dev/input/event3:KEY_F1; repeatable
    #[arg(long = "button", value_name = "ACTION=DEVICE:KEY")]
    pub(crate) buttons: Vec<ButtonBinding>,
    /// Accept commands, one per line, on this Unix socket
    #[arg(long, value_name = "PATH")]
    pub(crate) control_socket: Option<PathBuf>,
    /// File that keeps the selected channel and other state across restarts [default: the
    /// credentials file's path plus `.state`]
    #[arg(long, value_name = "FILE")]
    pub(crate) state_file: Option<PathBuf>,
    /// Print events as JSON lines even on a terminal
    #[arg(long)]
    pub(crate) json: bool,
    /// Exit after this many seconds
    #[arg(long, value_name = "SECONDS")]
    pub(crate) duration: Option<u32>,
}

impl Options {
    pub(crate) fn check_files_differ(&self) -> anyhow::Result<()> {
        if let (Some(Endpoint::Wav(input)), Endpoint::Wav(output)) = (&self.input, &self.output)
            && let Ok(path) = input.canonicalize()
            && output.canonicalize().is_ok_and(|output| output == path)
        {
            anyhow::bail!("--output would overwrite --input {}", path.display());
        }
        Ok(())
    }

    pub(crate) fn get_input(&self) -> Endpoint {
        match (&self.input, self.talk) {
            (None, TalkOption::Off) => Endpoint::None,
            (input, _) => input.clone().unwrap_or_default(),
        }
    }
}
