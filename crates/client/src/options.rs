//! The options of `quayvox headset`.

use std::net::{AddrParseError, IpAddr, SocketAddr};
use std::path::PathBuf;

use quayvox_client_core::announcements::{Language, LanguageOption};

use crate::button_binding::ButtonBinding;
use crate::command::TalkOption;
use crate::interface::{Interface, select_interface};
use crate::network::links::LinkSource;
use crate::sound::{DeviceOptions, Endpoint};

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Site whose relays to try first [default: the site in the credentials file]
    #[arg(long, value_name = "NAME")]
    pub(crate) site: Option<String>,
    /// Local IP address, with or without a UDP port; twice for two links, of which the first is
    /// preferred
    #[arg(long, value_name = "ADDRESS", value_parser = parse_local_address)]
    pub(crate) bind: Vec<SocketAddr>,
    /// Network interface, which may appear later; twice for two links, of which the first is
    /// preferred
    #[arg(long = "interface", value_name = "NAME", conflicts_with = "bind", value_parser = parse_interface_name)]
    interfaces: Vec<String>,
    /// When to send the microphone
    #[arg(long, value_name = "MODE", default_value = "ptt")]
    pub(crate) talk: TalkOption,
    /// Channel to talk on, for a user with several speak rights
    #[arg(long, value_name = "NAME")]
    pub(crate) channel: Option<String>,
    /// A sound device, a WAV file, `none`, or `-` for raw 48 kHz mono s16le on standard input
    /// [default: the default device, or `none` with `--talk off`]
    #[arg(long, value_name = "SOURCE")]
    pub(crate) input: Option<Endpoint>,
    /// A sound device, a WAV file, `none`, or `-` for raw 48 kHz mono s16le on standard output
    #[arg(long, value_name = "SINK", default_value = "default")]
    pub(crate) output: Endpoint,
    #[command(flatten)]
    pub(crate) device: DeviceOptions,
    /// Play no cue sounds; their events are still printed
    #[arg(long)]
    pub(crate) no_cues: bool,
    /// Speak channels, names and faults, with flite or espeak-ng [default: en, or off with a terminal screen
    /// or `--no-cues`]
    #[arg(long, value_name = "en|da|off")]
    pub(crate) announcements: Option<LanguageOption>,
    /// Program that replaces flite and espeak-ng. It gets `en` or `da` as its argument and the text on
    /// standard input, and writes a 16-bit mono WAV file to standard output within 5 s
    #[arg(long, value_name = "PROGRAM")]
    pub(crate) synthesizer: Option<String>,
    /// Leave the microphone's level unchanged, also while it is idle and someone else speaks
    #[arg(long)]
    pub(crate) no_gain_control: bool,
    /// Remove a loudspeaker's sound from the microphone, which takes 9 ms of the deadline
    // Off because a headset needs those 9 ms for loss repair. See `journal/echo-cancellation.md`.
    #[arg(long)]
    pub(crate) echo_cancellation: bool,
    /// Bind a key of an input device to `talk` or to any command, as in
    /// talk=/dev/input/event3:KEY_F1; repeatable
    #[arg(long = "button", value_name = "ACTION=DEVICE:KEY")]
    pub(crate) buttons: Vec<ButtonBinding>,
    /// Sign in with each badge that this input device types, as in /dev/input/event4
    #[arg(long, value_name = "DEVICE")]
    pub(crate) badge_reader: Option<PathBuf>,
    /// Warn after this long without a press, and raise an emergency 15 s later [default: the stored
    /// setting, at first off]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) lone_worker: Option<u32>,
    /// Take the position from gpsd; it is sent only during an emergency or an evacuation
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:2947")]
    pub(crate) gpsd: Option<SocketAddr>,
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

fn parse_local_address(text: &str) -> Result<SocketAddr, AddrParseError> {
    text.parse::<IpAddr>().map(|ip| (ip, 0).into()).or_else(|_| text.parse())
}

fn parse_interface_name(text: &str) -> Result<String, String> {
    if (1..libc::IFNAMSIZ).contains(&text.len()) && text.parse::<IpAddr>().is_err() {
        Ok(text.into())
    } else {
        Err("expected a name of 1 to 15 bytes, such as wlan0; use --bind for an address".into())
    }
}

impl Options {
    pub(crate) fn collect_link_sources(&self) -> anyhow::Result<Vec<LinkSource>> {
        let addresses = self.bind.iter().copied().map(LinkSource::Address);
        let sources = Vec::from_iter(
            addresses.chain(self.interfaces.iter().cloned().map(LinkSource::Interface)),
        );
        match &sources[..] {
            [first @ LinkSource::Interface(_), second] if first == second => {
                anyhow::bail!("two links must differ, got {first} twice")
            }
            [_, _, third, ..] => {
                anyhow::bail!("a headset has at most two links, got a third: {third}")
            }
            _ => Ok(sources),
        }
    }

    pub(crate) fn check_files_differ(&self) -> anyhow::Result<()> {
        if let (Some(Endpoint::Wav(input)), Endpoint::Wav(output)) = (&self.input, &self.output)
            && let Ok(path) = input.canonicalize()
            && output.canonicalize().is_ok_and(|output| output == path)
        {
            anyhow::bail!("--output would overwrite --input {}", path.display());
        }
        Ok(())
    }

    pub(crate) fn get_language(&self) -> Option<Language> {
        let has_screen = matches!(select_interface(self), Interface::Terminal);
        let default = (!has_screen && !self.no_cues).then_some(Language::English);
        self.announcements.map_or(default, |option| option.0)
    }

    pub(crate) fn get_input(&self) -> Endpoint {
        match (&self.input, self.talk) {
            (None, TalkOption::Off) => Endpoint::None,
            (input, _) => input.clone().unwrap_or_default(),
        }
    }
}
