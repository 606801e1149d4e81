//! `ctl user`.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use quayvox_api::Request;
use quayvox_api::types::*;
use quayvox_node::Credentials;
use quayvox_node::files::get_parent_directory;
use quayvox_node::pki::TlsCredentials;
use quayvox_routing::operation::{AddUser, RemoveUser, RevokeHeadset, UpdateUser};
use quayvox_routing::{Change, Operation, qualify_name};

use super::Context;
use super::output::{format_flags, format_optional, format_table};

#[derive(clap::Subcommand)]
pub enum UserCommand {
    /// Add a user
    #[command(after_help = "Example:\n  quayvox ctl user add 'Søren Ågård' --site North")]
    Add {
        name: String,
        /// The home site
        #[arg(long)]
        site: Option<String>,
        /// The user's headset receives the site's emergency alerts
        #[arg(long)]
        dispatcher: bool,
        #[command(flatten)]
        employee: EmployeeOptions,
    },
    /// Change a user's name, number, badge, home site or dispatcher flag
    #[command(after_help = "Example:\n  quayvox ctl user update Anna --site South")]
    Update {
        user: String,
        /// The new name
        #[arg(long)]
        name: Option<String>,
        /// The home site; an empty string clears it
        #[arg(long)]
        site: Option<String>,
        /// Whether the user's headset receives the site's emergency alerts
        #[arg(long)]
        dispatcher: Option<bool>,
        #[command(flatten)]
        employee: EmployeeOptions,
    },
    /// Remove a user, and revoke the user's headsets
    #[command(after_help = "Example:\n  quayvox ctl user remove Anna")]
    Remove { user: String },
    /// List users
    #[command(after_help = "Example:\n  quayvox ctl user list --search søren")]
    List {
        #[command(flatten)]
        options: ListOptions,
        /// Only those who are online
        #[arg(long)]
        online: bool,
    },
    /// Add, update and remove people and their badges, as an HR export states
    #[command(after_help = "\
Someone who has an employee number and no row is a leaver. Removing anyone who is online, or over 1% of
the people, needs --confirm. A leaver who is on a lift or in an emergency is held back even so.

Example:
  quayvox ctl user sync hr.csv --preview")]
    Sync(super::user_sync::SyncOptions),
    /// Show a user's channels, mute state and headsets
    #[command(after_help = "Example:\n  quayvox ctl --json user show Anna")]
    Show(ShowOptions),
    /// Enrol a headset and write its credentials file, for tests and bench provisioning
    #[command(after_help = "Example:\n  quayvox ctl user credentials Anna --output anna.json")]
    Credentials {
        name: String,
        /// The credentials file to write; it holds a private key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print a one-time token with which a headset enrols itself
    #[command(alias = "enroll", after_help = "Example:\n  quayvox ctl user enrol Anna")]
    Enrol {
        name: String,
        /// How long the token is valid [default: 86400]
        #[arg(long)]
        lifetime_s: Option<u64>,
        /// Print a link and QR code for the worker's page instead
        #[arg(long)]
        browser: bool,
    },
    /// Permanently revoke a user's headsets and, without --headset, unused enrolment tokens
    #[command(after_help = "Example:\n  quayvox ctl user revoke Anna --headset 1234 --wait")]
    Revoke {
        name: String,
        /// A headset id from `user show` [default: all of the user's]
        #[arg(long = "headset", value_name = "ID")]
        headsets: Vec<u32>,
    },
}

#[derive(clap::Args)]
pub struct EmployeeOptions {
    /// The employee number, which commands accept instead of the name; an empty string clears it
    #[arg(long)]
    number: Option<String>,
    /// What the badge reader types, to sign in on a pooled device; an empty string clears it
    #[arg(long)]
    badge: Option<String>,
}

#[derive(clap::Args)]
pub struct ListOptions {
    /// Only names that contain this text, in any letter case
    #[arg(long)]
    pub search: Option<String>,
    /// Only those of this site
    #[arg(long)]
    pub site: Option<String>,
    /// Accept an answer that may be old, which needs no majority
    #[arg(long)]
    pub stale: bool,
}

impl ListOptions {
    pub fn into_request(self, path: &str) -> Request {
        let Self { search, site, stale } = self;
        Request::get(path).with_query(&ListQuery { search, site, stale }).allow_stale(stale)
    }
}

#[derive(clap::Args)]
pub struct ShowOptions {
    name: String,
    /// Accept an answer that may be old, which needs no majority
    #[arg(long)]
    stale: bool,
}

impl ShowOptions {
    pub fn into_request(self, path: &str) -> Request {
        let Self { name, stale } = self;
        Request::get(path).with_query(&NameQuery { name, stale }).allow_stale(stale)
    }
}

pub async fn run_command(command: UserCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        UserCommand::Add {
            name,
            site,
            dispatcher,
            employee: EmployeeOptions { number, badge },
        } => {
            let number = number.filter(|number| !number.is_empty());
            let user = number.as_ref().map_or(name.clone(), |number| qualify_name(&name, number));
            let operation = AddUser { name, site, dispatcher, number, ..Default::default() };
            submit_with_badge(operation.into(), user, badge, context).await
        }
        UserCommand::Update { user, name, site, dispatcher, employee } => {
            let EmployeeOptions { number, badge } = employee;
            let operation = UpdateUser { user: user.clone(), name, site, dispatcher, number };
            submit_with_badge(operation.into(), user, badge, context).await
        }
        UserCommand::Remove { user } => {
            context.submit_change(Operation::from(RemoveUser { user })).await
        }
        UserCommand::List { options: ListOptions { search, site, stale }, online } => {
            let query = UserListQuery { search, site, online, stale };
            let request = Request::get("/v1/users").with_query(&query).allow_stale(stale);
            context.print_response(request, |users: &Vec<_>| format_users(users)).await
        }
        UserCommand::Sync(options) => super::user_sync::run_command(options, context).await,
        UserCommand::Show(options) => {
            context.print_response(options.into_request("/v1/user"), format_user).await
        }
        UserCommand::Credentials { name, output } => {
            issue_credentials(name, &output, context).await
        }
        UserCommand::Enrol { name, lifetime_s, browser: true } => {
            super::guests::print_page_link(name, lifetime_s, context).await
        }
        UserCommand::Enrol { name, lifetime_s, .. } => {
            print_enrolment_token(name, lifetime_s, context).await
        }
        UserCommand::Revoke { name, headsets } if headsets.is_empty() => {
            revoke_all_headsets(name, context).await
        }
        UserCommand::Revoke { name, headsets } => {
            let build_revocation = |headset| RevokeHeadset { user: name.clone(), headset };
            context
                .submit_change(Change::from_iter(headsets.into_iter().map(build_revocation)))
                .await
        }
    }
}

async fn submit_with_badge(
    operation: Operation,
    user: String,
    badge: Option<String>,
    context: &Context,
) -> anyhow::Result<()> {
    let badges = Vec::from_iter(badge.map(|badge| BadgeAssignment { user, badge }));
    context.submit_with_badges(operation, badges).await
}

pub async fn print_enrolment_token(
    user: String,
    lifetime_s: Option<u64>,
    context: &Context,
) -> anyhow::Result<()> {
    let key = context.key.clone();
    let body = EnrolmentTokenRequest { key, user: Some(user), node: None, lifetime_s };
    let request = Request::post_json("/v1/enrolment-tokens", &body);
    context.print_response(request, |issued: &IssuedEnrolmentToken| issued.token.clone()).await
}

pub async fn revoke_all_headsets(user: String, context: &Context) -> anyhow::Result<()> {
    let ChangeRequest { key, expected_version, base_version, confirmed, .. } =
        context.build_change_request(Change::default());
    let body = RevocationRequest { key, user, expected_version, base_version, confirmed };
    let request = Request::post_json("/v1/revocations", &body);
    context.report_change(context.get_client().fetch_json(request).await?).await
}

pub async fn issue_credentials(
    name: String,
    output: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let directory = output.parent().filter(|parent| !parent.as_os_str().is_empty());
    anyhow::ensure!(
        directory.is_none_or(Path::is_dir) && !output.is_dir(),
        "--output must be a file in an existing directory, got {output:?}"
    );
    // The request revokes a pooled device's earlier unit.
    tempfile::NamedTempFile::new_in(get_parent_directory(output))
        .with_context(|| format!("cannot write {}", output.display()))?;
    let body = CredentialsRequest { key: context.key.clone(), users: vec![name] };
    let request = Request::post_json("/v1/credentials", &body);
    let IssuedCredentials { version, ca_certificate, topology, mut headsets } =
        context.get_client().fetch_json(request).await?;
    let IssuedHeadset { user_name, site, certificate, private_key, .. } =
        headsets.pop().context("the response holds no headset")?;
    let site = site.or(topology.sites.keys().next().copied()).unwrap_or_default();
    let lineage = topology.revision.lineage;
    let tls = TlsCredentials { ca_certificate, certificate, private_key };
    Credentials::new(&user_name, site, topology.into(), tls).save(output).map_err(|error| {
        // Reported as unknown, because the same command with the same key completes the work.
        let cause = anyhow::Error::from(error);
        quayvox_api::RequestError::Unknown(format!(
            "version {version} enrolled the headset, but {cause:#}"
        ))
    })?;
    context.report_change(Acknowledgement { version, lineage, key: body.key }).await
}

fn format_channels(user: &UserDetails) -> String {
    let format_channel = |name: &String| match user.listen_only_channels.contains(name) {
        true => format!("{name} (listen only)"),
        false => name.clone(),
    };
    user.channels.iter().map(format_channel).collect::<Vec<_>>().join(", ")
}

fn list_faults(user: &UserDetails) -> [(bool, &'static str); 6] {
    [
        (user.poor_link, "poor link"),
        (user.first_link_lost, "first link down"),
        (user.second_link_lost, "second link down"),
        (user.power_save, "power save"),
        (user.microphone_lost, "microphone lost"),
        (user.earpiece_lost, "earpiece lost"),
    ]
}

fn format_users(users: &[UserDetails]) -> String {
    let rows = users.iter().map(|user| {
        let mut flags = vec![
            (user.online, "online"),
            (user.talking_on.is_some(), "talking"),
            (user.muted, "muted"),
            (user.dispatcher, "dispatcher"),
            (user.browser, "browser"),
            (user.device.is_some(), "signed in"),
            (user.call_with.is_some(), "in a call"),
        ];
        flags.extend(list_faults(user));
        let site = format_optional(user.site.as_ref());
        [
            user.name.clone(),
            format_optional(user.number.as_ref()),
            site,
            format_flags(&flags),
            format_channels(user),
        ]
    });
    format_table(["NAME", "NUMBER", "SITE", "STATE", "CHANNELS"], rows)
}

fn format_user(user: &UserDetails) -> String {
    let headsets: Vec<_> = user.headsets.iter().map(ToString::to_string).collect();
    let fields = [
        ("site", format_optional(user.site.as_ref())),
        ("channels", format_channels(user)),
        ("muted", user.muted.to_string()),
        ("dispatcher", user.dispatcher.to_string()),
        ("online", user.online.to_string()),
        ("faults", format_flags(&list_faults(user))),
        ("headsets", headsets.join(", ")),
        ("number", format_optional(user.number.as_ref())),
        ("badge", user.has_badge.to_string()),
        ("device", format_optional(user.device.as_ref())),
        ("call", format_optional(user.call_with.as_ref())),
        ("version", user.version.to_string()),
    ];
    format_table(["name", &user.name], fields.map(|(label, value)| [label.into(), value]))
}
