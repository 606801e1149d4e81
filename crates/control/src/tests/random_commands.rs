//! Random edits of each table that the relays' copy holds.

use quayvox_routing::operation::{AddHeadset, ChangeBadge};
use quayvox_routing::{Change, Operation};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::*;

/// Omits the administration log.
pub fn get_copied_tables(state: &State) -> impl PartialEq + std::fmt::Debug + use<> {
    let State { principals, sessions, enrolments, schedules, webhooks, badges, .. } = state.clone();
    let State { provisioned_users, places, site_assets, certificates, .. } = state.clone();
    let access = (principals, sessions, enrolments.tokens, enrolments.headsets, schedules);
    (access, webhooks, badges, provisioned_users, places, site_assets, certificates)
}

/// The state must have the site `north`, and the user `anna` with id 1. It rejects some of the commands.
pub fn build_random_command(rng: &mut SmallRng, state: &State) -> Command {
    let (number, value) = (rng.random_range(0..4), rng.random::<u32>());
    let (name, text) = (format!("name{number}"), value.to_string());
    let data = vec![value as u8; [10, 1000, 40_000][rng.random_range(0..3)]].into();
    let (hash, expires_at_ms) = (hash_token(&name), i64::MAX);
    let edit_site =
        |edit| Command::EditSiteAssets(SiteAssetCommand { site: "north".into(), edit: Some(edit) });
    match rng.random_range(0..24) {
        0 | 1 => Command::PutAccount(Account { name, password_hash: text, ..Default::default() }),
        2 => Command::RemoveAccount(AccountTarget { name, base_version: None }),
        3 => Command::AddToken(Token { hash: hash_token(&text), name, ..Default::default() }),
        4 => Command::RevokeToken(name),
        5 => Command::PutSession(SignInSession {
            id: (value % 8).to_string(),
            account: name,
            expires_at_ms,
            is_revoked: rng.random(),
            ..Default::default()
        }),
        6 => Command::RevokeSessions(SessionRevocation { account: name, ..Default::default() }),
        7 => Command::AddEnrolmentToken(EnrolmentToken {
            hash,
            user: Some(1),
            expires_at_ms,
            ..Default::default()
        }),
        8 => Command::RevokeEnrolmentToken(hash),
        9 => Command::RedeemEnrolmentToken(Redemption { hash, headset: value, label: None }),
        10 | 11 => {
            Command::Schedule(ScheduledChange { id: name, payload: data, ..Default::default() })
        }
        12 => Command::CancelScheduled(name),
        13 => Command::RunScheduled(ScheduledRun { id: name, report: data, ..Default::default() }),
        14 => Command::DismissScheduled(name),
        15 => Command::AddWebhook(Webhook { id: name, url: text, ..Default::default() }),
        16 => Command::RemoveWebhook(name),
        17 => {
            let badge = if number == 0 { "" } else { &text };
            let badges = state.badges.hash_assignments(b"key", [badge].into_iter()).unwrap();
            let change = Operation::from(ChangeBadge { user: "anna".into() }).into();
            ChangeCommand { badges: Some(badges.into()), ..ChangeCommand::new(&change) }.into()
        }
        18 => {
            let stored = state.provisioned_users.records.get(&name);
            let record = ProvisionedUser { user_name: text, ..Default::default() };
            Command::Provision(Box::new(Provision {
                base_serial: stored.map_or(0, |record| record.serial),
                record: (value % 3 > 0).then_some(record),
                id: name,
                ..Default::default()
            }))
        }
        19 => {
            let build_place = |bssid| Place { bssid, name: text.clone(), site: "north".into() };
            let places = (0..[1, 2, 5, 2000][number]).map(build_place).collect();
            Command::ImportPlaces(PlaceImport { places, replaces_all: rng.random() })
        }
        20 => edit_site(match number {
            0 => SiteAssetEdit::Message(StoredMessage { frames: vec![data] }),
            1 => SiteAssetEdit::Image(PlanImage { content_type: text, data }),
            _ => SiteAssetEdit::Markers(MarkerEdits {
                positioned: [(text, PlanPoint::default())].into(),
                removed: Vec::new(),
            }),
        }),
        21 => Command::RecordCertificates(CertificateRecords {
            records: vec![CertificateRecord { issuer_id: value.into(), ..Default::default() }],
            is_enrolment: true,
        }),
        22 => Command::LogAdministration(text),
        _ => (&Change::from_iter([AddHeadset { user: "anna".into(), headset: value }])).into(),
    }
}
