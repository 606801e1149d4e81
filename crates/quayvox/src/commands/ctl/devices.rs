//! `ctl device`.

use std::path::PathBuf;

use quayvox_api::types::{
    DeviceDetails, DeviceListQuery, DeviceProblem, IssuedEnrolmentToken, RackTokenRequest,
};
use quayvox_api::{Request, RequestError};
use quayvox_routing::Operation;
use quayvox_routing::operation::{AddDevice, RemoveUser, SignIn, SignOut, UpdateUser};

use super::Context;
use super::output::{format_optional, format_table, format_time};
use super::users::{ListOptions, issue_credentials, print_enrolment_token, revoke_all_headsets};

#[derive(clap::Subcommand)]
pub enum DeviceCommand {
    /// Add a pooled device
    #[command(after_help = "Example:\n  quayvox ctl device add 'Rack A 17' --site North")]
    Add {
        label: String,
        /// The site whose dispatchers administer the device
        #[arg(long)]
        site: Option<String>,
    },
    /// Change a device's label or site
    #[command(after_help = "Example:\n  quayvox ctl device update 'Rack A 17' --site South")]
    Update {
        device: String,
        /// The new label
        #[arg(long)]
        label: Option<String>,
        /// The administering site; an empty string clears it
        #[arg(long)]
        site: Option<String>,
    },
    /// Enrol a device and write its credentials file
    #[command(after_help = "Example:\n  quayvox ctl device credentials A17 --output a17.json")]
    Credentials {
        label: String,
        /// The credentials file to write; it holds a private key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print a one-time token with which a device enrols itself
    #[command(alias = "enroll", after_help = "Example:\n  quayvox ctl device enrol A17")]
    Enrol {
        label: String,
        /// How long the token is valid [default: 86400]
        #[arg(long)]
        lifetime_s: Option<u64>,
        /// Print a link and QR code for the worker's page instead
        #[arg(long)]
        browser: bool,
    },
    /// Print one token with which many devices enrol themselves, each under its own label
    #[command(
        alias = "enroll-rack",
        after_help = "Example:\n  quayvox ctl device enrol-rack --count 2500 --site North"
    )]
    EnrolRack {
        /// How many devices the token enrols
        #[arg(long)]
        count: u32,
        /// The site of each device
        #[arg(long)]
        site: Option<String>,
        /// How long the token is valid [default: 86400]
        #[arg(long)]
        lifetime_s: Option<u64>,
    },
    /// List devices, with holder, last contact, battery level, software version and problems
    #[command(after_help = "Example:\n  quayvox ctl device list --attention --site North")]
    List {
        #[command(flatten)]
        options: ListOptions,
        /// Only those that need attention
        #[arg(long)]
        attention: bool,
        /// List personal headsets instead, by user
        #[arg(long)]
        personal: bool,
    },
    /// Sign a user in on a device with no badge; this signs out its holder, and the user's other device
    #[command(after_help = "Example:\n  quayvox ctl device assign A17 Anna --wait")]
    Assign {
        label: String,
        /// A name or an employee number
        user: String,
    },
    /// Sign out a device's holder
    #[command(after_help = "Example:\n  quayvox ctl device sign-out A17 --wait")]
    SignOut { label: String },
    /// Revoke a device's certificates and unused enrolment tokens, and sign out its holder
    #[command(after_help = "Example:\n  quayvox ctl device revoke A17 --wait")]
    Revoke { label: String },
    /// Revoke a device, and remove it from the list
    #[command(after_help = "Example:\n  quayvox ctl device remove A17")]
    Remove { label: String },
}

pub async fn run_command(command: DeviceCommand, context: &Context) -> anyhow::Result<()> {
    // The API takes a label wherever it takes a user, so a person's name would be accepted too.
    let require_device = async |label: String| {
        let fetch_entity = async |path| {
            let request = Request::get(path).with_query(&[("name", &label)]);
            context.get_client().send_request(request).await
        };
        match fetch_entity("/v1/device").await {
            // An earlier attempt with the same key may have removed or renamed the device.
            Err(RequestError::Invalid(_))
                if context.options.key.is_some()
                    && matches!(fetch_entity("/v1/user").await, Err(RequestError::Invalid(_))) =>
            {
                Ok(label)
            }
            result => result.map(|_| label),
        }
    };
    let operation: Operation = match command {
        DeviceCommand::Add { label, site } => AddDevice { label, site, id: None }.into(),
        DeviceCommand::Update { device, label, site } => {
            let user = require_device(device).await?;
            UpdateUser { user, name: label, site, ..UpdateUser::default() }.into()
        }
        DeviceCommand::Assign { label, user } => SignIn { device: label, user }.into(),
        DeviceCommand::SignOut { label } => SignOut { device: label }.into(),
        DeviceCommand::Remove { label } => RemoveUser { user: require_device(label).await? }.into(),
        DeviceCommand::Credentials { label, output } => {
            return issue_credentials(require_device(label).await?, &output, context).await;
        }
        DeviceCommand::Enrol { label, lifetime_s, browser: true } => {
            let label = require_device(label).await?;
            return super::guests::print_page_link(label, lifetime_s, context).await;
        }
        DeviceCommand::Enrol { label, lifetime_s, .. } => {
            return print_enrolment_token(require_device(label).await?, lifetime_s, context).await;
        }
        DeviceCommand::EnrolRack { count, site, lifetime_s } => {
            let body = RackTokenRequest { key: context.key.clone(), site, count, lifetime_s };
            let request = Request::post_json("/v1/enrolment-tokens/rack", &body);
            return context
                .print_response(request, |issued: &IssuedEnrolmentToken| issued.token.clone())
                .await;
        }
        DeviceCommand::Revoke { label } => {
            return revoke_all_headsets(require_device(label).await?, context).await;
        }
        DeviceCommand::List {
            options: ListOptions { search, site, stale },
            attention,
            personal,
        } => {
            let query = DeviceListQuery { search, site, stale, attention, personal };
            let request = Request::get("/v1/devices").with_query(&query).allow_stale(stale);
            let format_text = |devices: &Vec<_>| format_devices(devices);
            return context.print_response(request, format_text).await;
        }
    };
    context.submit_change(operation).await
}

fn format_devices(devices: &[DeviceDetails]) -> String {
    let rows = devices.iter().map(|device| {
        let state = match (device.enrolled, device.online) {
            (false, _) => "not enrolled",
            _ if device.locked => "locked",
            (true, true) => "online",
            (true, false) => "offline",
        };
        let contact = device.last_seen.map(format_time).zip(device.last_site.as_ref());
        [
            device.label.clone(),
            format_optional(device.site.as_ref()),
            format_optional(device.holder.as_ref()),
            state.into(),
            format_optional(contact.map(|(time, site)| format!("{time} at {site}"))),
            format_optional(device.battery_percent.map(|percent| format!("{percent}%"))),
            format_optional(device.software_version.as_ref()),
            Vec::from_iter(device.attention.iter().map(describe_problem)).join(", "),
        ]
    });
    format_table(
        ["LABEL", "SITE", "HOLDER", "STATE", "LAST SEEN", "BATTERY", "SOFTWARE", "ATTENTION"],
        rows,
    )
}

fn describe_problem(problem: &DeviceProblem) -> &'static str {
    match problem {
        DeviceProblem::OfflineWithHolder => "offline with a holder",
        DeviceProblem::Locked => "locked",
        DeviceProblem::MicrophoneLost => "no microphone",
        DeviceProblem::EarpieceLost => "no earpiece",
        DeviceProblem::LowBattery => "low battery",
        DeviceProblem::PoorLink => "poor link",
        DeviceProblem::NotEnrolled => "not enrolled",
        DeviceProblem::Missing => "missing for 7 days",
        DeviceProblem::OutdatedSoftware => "old software",
    }
}
