//! `ctl line`.

use quayvox_api::Request;
use quayvox_api::types::{DialRequest, DropRequest, LineDetails, LineRemovalRequest, LineRequest};

use super::Context;
use super::output::{format_flags, format_optional, format_table};

#[derive(clap::Subcommand)]
pub enum LineCommand {
    /// Add a telephone line or, with --rtp-send or --sound-device, a radio line
    #[command(
        group = clap::ArgGroup::new("target").args(["channel", "user"]).required(true),
        after_help = "Example:\n  quayvox ctl line add 'Gate phone' --extension 4100 --channel Gate"
    )]
    Add {
        name: String,
        #[command(flatten)]
        settings: Box<LineSettings>,
    },
    /// Change a line; an empty value clears a setting
    #[command(after_help = "Example:\n  quayvox ctl line update 'Gate phone' --max-calls 20")]
    Update {
        line: String,
        /// A new name
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        settings: Box<LineSettings>,
    },
    /// Remove a line, and end its calls
    #[command(after_help = "Example:\n  quayvox ctl line remove 'Gate phone'")]
    Remove { name: String },
    /// List the lines, their problems and their calls
    #[command(after_help = "Example:\n  quayvox ctl line list")]
    List,
    /// Dial a number into a channel or a private call; `line list` shows the outcome
    #[command(after_help = "Example:\n  quayvox ctl line dial 2001 --channel Gate")]
    Dial {
        number: String,
        /// The default is any telephone line with a free slot
        #[arg(long, required_unless_present_any = ["channel", "user"])]
        line: Option<String>,
        /// The default is where the line leads
        #[arg(long, conflicts_with = "user")]
        channel: Option<String>,
        /// Gets a private call once the number answers
        #[arg(long)]
        user: Option<String>,
    },
    /// End a telephone call
    #[command(after_help = "Example:\n  quayvox ctl line drop 2001")]
    Drop {
        /// The caller's number or name, or the whole name that `line list` shows
        caller: String,
    },
}

#[derive(clap::Args)]
pub struct LineSettings {
    /// The channel in which callers or the radio hear and talk
    #[arg(long, conflicts_with = "user")]
    channel: Option<String>,
    /// The person whom each call rings
    #[arg(long, visible_alias = "person")]
    user: Option<String>,
    /// It plays its site's evacuations; set false for a public radio channel [default: true]
    #[arg(long, value_name = "BOOL")]
    evacuations: Option<bool>,
    /// The number at which the PBX reaches the line
    #[arg(long, value_name = "NUMBER", help_heading = "Telephone")]
    extension: Option<String>,
    /// The most concurrent calls [default: 10]
    #[arg(long, value_name = "N", help_heading = "Telephone")]
    max_calls: Option<u32>,
    /// Callers talk only after a DTMF key, and not whenever they speak
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true", help_heading = "Telephone")]
    talk_key: Option<bool>,
    /// The number that an escalated emergency rings
    #[arg(long, value_name = "NUMBER", help_heading = "Telephone")]
    emergency_number: Option<String>,
    /// The UDP address to bind, or the multicast group to join
    #[arg(long, value_name = "ADDRESS", help_heading = "Radio")]
    rtp_listen: Option<String>,
    /// The UDP address of the radio, or its multicast group
    #[arg(long, value_name = "ADDRESS", help_heading = "Radio")]
    rtp_send: Option<String>,
    /// pcmu, pcma, g722 or opus [default: pcmu]
    #[arg(long, help_heading = "Radio")]
    codec: Option<String>,
    /// The ALSA device for input and output, in place of RTP
    #[arg(long, value_name = "DEVICE", help_heading = "Radio")]
    sound_device: Option<String>,
    /// RTS and DTR key the radio, and CTS or DCD shows that it receives
    #[arg(long, value_name = "PATH", help_heading = "Radio")]
    serial_port: Option<String>,
    /// Speech shows that the radio receives, in place of RTP's presence or the serial port
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true", help_heading = "Radio")]
    detect_voice: Option<bool>,
    /// The only bridge that may run the line; needed with a sound card or a serial port
    #[arg(long, value_name = "NODE", help_heading = "Radio")]
    bridge: Option<String>,
    /// The time from keying to the first syllable [default: 300]
    #[arg(long, value_name = "MS", help_heading = "Radio")]
    lead_ms: Option<u32>,
    /// The longest transmission [default: 60]
    #[arg(long, value_name = "SECONDS", help_heading = "Radio")]
    transmit_timeout_s: Option<u32>,
    /// The line is dead after this long without RTP; 0 means never [default: 0]
    #[arg(long, value_name = "SECONDS", help_heading = "Radio")]
    rtp_timeout_s: Option<u32>,
    /// Names the radio channel or talkgroup, so that other radios may transmit its speech
    #[arg(long, value_name = "NAME", help_heading = "Radio")]
    network: Option<String>,
}

impl LineSettings {
    fn into_request(self, key: String, name: String, new_name: Option<String>) -> LineRequest {
        LineRequest {
            key,
            name,
            new_name,
            extension: self.extension,
            channel: self.channel,
            user: self.user,
            max_calls: self.max_calls,
            talk_key: self.talk_key,
            emergency_number: self.emergency_number,
            evacuations: self.evacuations,
            rtp_listen: self.rtp_listen,
            rtp_send: self.rtp_send,
            codec: self.codec,
            sound_device: self.sound_device,
            serial_port: self.serial_port,
            detects_voice: self.detect_voice,
            bridge: self.bridge,
            lead_ms: self.lead_ms,
            transmit_timeout_s: self.transmit_timeout_s,
            rtp_timeout_s: self.rtp_timeout_s,
            network: self.network,
        }
    }
}

pub async fn run_command(command: LineCommand, context: &Context) -> anyhow::Result<()> {
    let key = context.key.clone();
    let request = match command {
        LineCommand::Add { name, settings } => {
            Request::post_json("/v1/lines", &settings.into_request(key, name, None))
        }
        LineCommand::Update { line, name, settings } => {
            Request::post_json("/v1/lines/update", &settings.into_request(key, line, name))
        }
        LineCommand::Remove { name } => {
            Request::post_json("/v1/lines/remove", &LineRemovalRequest { key, name })
        }
        LineCommand::Dial { number, line, channel, user } => {
            Request::post_json("/v1/lines/dial", &DialRequest { key, number, line, channel, user })
        }
        LineCommand::Drop { caller } => {
            Request::post_json("/v1/lines/drop", &DropRequest { key, caller, base_version: None })
        }
        LineCommand::List => {
            let request = Request::get("/v1/lines").allow_stale(true);
            return context.print_response(request, |lines: &Vec<_>| format_lines(lines)).await;
        }
    };
    context.report_change(context.get_client().fetch_json(request).await?).await
}

fn format_lines(lines: &[LineDetails]) -> String {
    let rows = lines.iter().map(|line| {
        let radio = line.radio.as_ref();
        let address =
            radio.and_then(|radio| radio.rtp_send.as_ref().or(radio.sound_device.as_ref()));
        let state = match (&line.problem, &line.active_bridge, &line.last_dial_failure) {
            (Some(problem), _, _) => format!("dead: {problem}"),
            (_, Some(bridge), _) => format!("on {bridge}"),
            (_, _, Some(failure)) => format!("ready; could not dial {failure}"),
            _ => "ready".into(),
        };
        [
            line.name.clone(),
            if radio.is_some() { "radio" } else { "telephone" }.into(),
            format_optional(address.or(line.extension.as_ref())),
            format_optional(line.channel.as_ref().or(line.user.as_ref())),
            format_optional(
                radio.is_none().then(|| format!("{} of {}", line.calls.len(), line.max_calls)),
            ),
            state,
        ]
    });
    let table = format_table(["LINE", "KIND", "ADDRESS", "LEADS TO", "CALLS", "STATE"], rows);
    let calls = Vec::from_iter(lines.iter().flat_map(|line| &line.calls).map(|call| {
        let flags =
            [(call.outgoing, "outgoing"), (call.dialling, "dialling"), (call.muted, "muted")];
        [
            call.user.clone(),
            format_optional(call.target.as_ref()),
            call.bridge.clone(),
            format_flags(&flags),
        ]
    }));
    if calls.is_empty() {
        return table;
    }
    format!("{table}\n\n{}", format_table(["CALLER", "WITH", "BRIDGE", "FLAGS"], calls))
}
