//! `ctl account`, `ctl token`, `ctl session`, `ctl sign-in` and `ctl sign-out`.

use std::io::IsTerminal;

use quayvox_api::Request;
use quayvox_api::types::*;

use super::Context;
use super::output::{format_optional, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum AccessCommand {
    /// Manage the accounts that sign in to the console
    #[command(subcommand, after_help = "Example:\n  quayvox ctl account set mette --role admin")]
    Account(AccountCommand),
    /// Manage API tokens
    #[command(subcommand, after_help = "Example:\n  quayvox ctl token add wall --role viewer")]
    Token(TokenCommand),
    /// Read an account's password from standard input, and print a session token
    #[command(after_help = "Example:\n  export QUAYVOX_TOKEN=$(quayvox ctl sign-in mette)")]
    SignIn { name: String },
    /// End the session of --token on every control node
    #[command(after_help = "Example:\n  quayvox ctl sign-out")]
    SignOut,
    /// Manage sign-in sessions
    #[command(subcommand, after_help = "Example:\n  quayvox ctl session list")]
    Session(SessionCommand),
    /// Write a root certificate for browsers, which vouches only for the control nodes' hosts
    #[command(after_help = "Example:\n  quayvox ctl console-ca --output console-ca.crt")]
    ConsoleCa {
        /// A further DNS name, with its subdomains, or IP address; repeatable
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// The PEM file to write
        #[arg(long, value_name = "FILE")]
        output: std::path::PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum SessionCommand {
    /// List sessions
    #[command(after_help = "Example:\n  quayvox ctl session list")]
    List,
    /// End one session, or all of an account
    #[command(after_help = "Example:\n  quayvox ctl session revoke 3f9c2a71d04be856")]
    Revoke {
        #[arg(required_unless_present = "account")]
        id: Option<String>,
        /// End every session of this account
        #[arg(long, conflicts_with = "id", value_name = "NAME")]
        account: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Permissions {
    /// viewer, dispatcher or admin
    #[arg(long)]
    role: AccessRole,
    /// A site that the dispatcher may change; repeatable [default: all]
    #[arg(long = "site", value_name = "SITE")]
    sites: Vec<String>,
}

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    /// Create an account, with a password from standard input
    #[command(after_help = "Example:\n  quayvox ctl account add mette --role dispatcher")]
    Add {
        name: String,
        #[command(flatten)]
        permissions: Permissions,
    },
    /// Change only the given fields of an account
    #[command(after_help = "Example:\n  quayvox ctl account update mette --new-password")]
    Update {
        name: String,
        /// viewer, dispatcher or admin
        #[arg(long)]
        role: Option<AccessRole>,
        /// A site that the dispatcher may change; repeatable, and replaces the list
        #[arg(long = "site", value_name = "SITE")]
        sites: Vec<String>,
        /// Remove the site limit
        #[arg(long, conflicts_with = "sites")]
        all_sites: bool,
        /// Read a new password from standard input
        #[arg(long)]
        new_password: bool,
    },
    /// Create or replace an account, with a password from standard input
    #[command(
        after_help = "Example:\n  quayvox ctl account set mette --role dispatcher --site North"
    )]
    Set {
        name: String,
        #[command(flatten)]
        permissions: Permissions,
        /// Keep the existing account's password
        #[arg(long)]
        keep_password: bool,
    },
    /// Remove an account, end its sessions and enrolment tokens, and suspend its schedules
    #[command(after_help = "Example:\n  quayvox ctl account remove mette")]
    Remove { name: String },
    /// List accounts
    #[command(after_help = "Example:\n  quayvox ctl account list")]
    List,
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Create a token, and print it once
    #[command(after_help = "Example:\n  quayvox ctl token add rostering --role dispatcher")]
    Add {
        name: String,
        #[command(flatten)]
        permissions: Permissions,
        /// How long the token is valid [default: until it is revoked]
        #[arg(long)]
        lifetime_s: Option<u64>,
    },
    /// Revoke a token
    #[command(after_help = "Example:\n  quayvox ctl token revoke rostering")]
    Revoke { name: String },
    /// List tokens
    #[command(after_help = "Example:\n  quayvox ctl token list")]
    List,
}

pub async fn run_command(command: AccessCommand, context: &Context) -> anyhow::Result<()> {
    use AccessCommand::{Account, SignIn, SignOut, Token};
    let (key, base_version) = (context.key.clone(), context.options.base_version);
    let format_token = |issued: &IssuedToken| issued.token.clone();
    let request = match command {
        SignIn { name } => {
            let body = SignInRequest { name, password: read_password()? };
            let request = Request::post_json("/v1/session", &body).mark_read_only();
            return context.print_response(request.allow_stale(true), format_token).await;
        }
        AccessCommand::ConsoleCa { hosts, output } => {
            let query = ConsoleCaQuery { hosts: hosts.join(",") };
            return context
                .download_file(Request::get("/v1/console-ca").with_query(&query), &output)
                .await;
        }
        SignOut => {
            let request = Request::post_json("/v1/session/end", &());
            let format_text = |session: &Session| format!("signed out {}", session.account);
            return context.print_response(request, format_text).await;
        }
        AccessCommand::Session(command) => {
            let request = match command {
                SessionCommand::List => Request::get("/v1/sessions"),
                SessionCommand::Revoke { id, account } => Request::post_json(
                    "/v1/sessions/revoke",
                    &SessionRevocationRequest { key, id, account },
                ),
            };
            return context.print_response(request, |list: &Vec<_>| format_sessions(list)).await;
        }
        Token(TokenCommand::Add { name, permissions: Permissions { role, sites }, lifetime_s }) => {
            let body = TokenRequest { key, name, role, sites, lifetime_s };
            let request = Request::post_json("/v1/tokens", &body);
            return context.print_response(request, format_token).await;
        }
        Token(TokenCommand::Revoke { name }) => {
            Request::post_json("/v1/tokens/revoke", &RemovalRequest { key, name })
        }
        Token(TokenCommand::List) => Request::get("/v1/tokens"),
        Account(AccountCommand::Add { name, permissions: Permissions { role, sites } }) => {
            let body = AccountRequest { key, name, role, sites, password: Some(read_password()?) };
            Request::post_json("/v1/accounts/create", &body)
        }
        Account(AccountCommand::Update { name, role, sites, all_sites, new_password }) => {
            let sites = (all_sites || !sites.is_empty()).then_some(sites);
            let password = new_password.then(read_password).transpose()?;
            let body = AccountUpdateRequest { key, name, role, sites, password, base_version };
            Request::post_json("/v1/accounts/update", &body)
        }
        Account(AccountCommand::Set { name, permissions, keep_password }) => {
            let Permissions { role, sites } = permissions;
            let password = (!keep_password).then(read_password).transpose()?;
            Request::post_json("/v1/accounts", &AccountRequest { key, name, role, sites, password })
        }
        Account(AccountCommand::Remove { name }) => Request::post_json(
            "/v1/accounts/remove",
            &AccountRemovalRequest { key, name, base_version },
        ),
        Account(AccountCommand::List) => Request::get("/v1/accounts"),
    };
    context.print_response(request, |principals: &Vec<_>| format_principals(principals)).await
}

fn read_password() -> std::io::Result<String> {
    if std::io::stdin().is_terminal() {
        return rpassword::prompt_password("Password: ");
    }
    std::io::stdin().lines().next().unwrap_or(Ok(String::new()))
}

pub fn format_creator(origin: &Origin) -> String {
    format_optional(origin.creator.as_ref())
        + if origin.creator_removed { " (removed)" } else { "" }
}

fn format_principals(principals: &[Principal]) -> String {
    let rows = principals.iter().map(|principal| {
        [
            principal.name.clone(),
            principal.role.to_string(),
            format_optional(principal.expires_at.map(format_time)),
            format_creator(&principal.origin),
            if principal.sites.is_empty() { "all".into() } else { principal.sites.join(", ") },
        ]
    });
    format_table(["NAME", "ROLE", "EXPIRES", "CREATOR", "SITES"], rows)
}

fn format_sessions(sessions: &[Session]) -> String {
    let rows = sessions.iter().cloned().map(|session| {
        [session.id, session.account, session.address, format_time(session.started_at)]
    });
    format_table(["ID", "ACCOUNT", "ADDRESS", "STARTED"], rows)
}
