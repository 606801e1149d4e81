//! The digests that identify idempotency keys, commands and requests.

use ring::digest;

use super::replay::remove_ignored_run_fields;
use crate::{ChangeCommand, Command, Request, Rule};

pub(super) const SHORT_FINGERPRINT_MASK: u32 = 0xffff;

/// Keys are scoped to the actor, so two clients that number their requests do not collide.
pub(super) fn digest_key(actor: &str, key: &str) -> u64 {
    digest_bytes(&[&(actor.len() as u64).to_be_bytes(), actor.as_bytes(), key.as_bytes()].concat())
}

/// Identifies a command. It omits expiry times and what else may differ between retries.
pub(super) fn compute_fingerprint(request: &Request) -> u32 {
    let Some(mut command) = request.command.clone() else { return 0 };
    match &mut command {
        Command::Change(ChangeCommand { intent: Some(intent), .. }) => {
            return digest_bytes(intent.as_bytes()) as u32;
        }
        Command::Change(change) => {
            (change.expected_version, change.base_version) = (None, None);
            (change.is_unconfirmed, change.idle_channels) = Default::default();
            change.change = change.unresolved_change.take().unwrap_or(change.change.clone());
        }
        Command::RunScheduled(run) if !request.has_rule(Rule::CurrentCommands) => {
            remove_ignored_run_fields(run)
        }
        // Its key holds a random nonce, and its versions depend on the relay that passed it on.
        Command::Headset(_) => return 0,
        Command::AddToken(token) => token.expires_at_ms = None,
        Command::AddEnrolmentToken(token) => token.expires_at_ms = 0,
        // The default site may change between attempts.
        Command::AddGuest(guest) => (guest.expires_at_ms, guest.site) = (0, None),
        Command::Schedule(schedule) => {
            (schedule.due_at_ms, schedule.name_ids, schedule.needs_admin) = Default::default()
        }
        Command::RevokeSessions(revocation) => revocation.has_account_digest = false,
        Command::SetRecordingRight(right) => right.base_version = None,
        Command::Restore(restore) => restore.min_lineage = 0,
        _ => {}
    }
    let mut bytes = Vec::new();
    command.encode(&mut bytes);
    digest_bytes(&bytes) as u32
}

/// Returns the digest that relays hold: the start of the key's, and the end of the fingerprint.
pub(super) fn digest_request(request: &Request) -> u64 {
    combine_digests(digest_key(&request.actor, &request.key), compute_fingerprint(request))
}

pub(super) fn combine_digests(key_digest: u64, fingerprint: u32) -> u64 {
    shorten_key_digest(key_digest) | u64::from(fingerprint & SHORT_FINGERPRINT_MASK)
}

pub(super) fn shorten_key_digest(digest: u64) -> u64 {
    digest & !u64::from(SHORT_FINGERPRINT_MASK)
}

pub(super) fn digest_bytes(bytes: &[u8]) -> u64 {
    let hash = digest::digest(&digest::SHA256, bytes);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

#[test]
fn a_scheduled_run_in_a_mixed_group_has_the_digest_that_the_earlier_release_computes() {
    use crate::ScheduledRun;
    let known = ScheduledRun { change: Some(ChangeCommand::default()), ..Default::default() };
    let reports = std::collections::BTreeMap::from([("earlier".into(), vec![1])]);
    let change = ChangeCommand {
        is_unconfirmed: true,
        idle_channels: vec![1],
        roster_scope: Some(Default::default()),
        ..Default::default()
    };
    let extended = ScheduledRun {
        change: Some(change),
        superseded_reports: reports.clone(),
        replacement_reports: reports,
        ..Default::default()
    };
    let [expected, actual] = [known, extended].map(|run| {
        digest_request(&Request {
            rules_version: 2,
            ..Request::new("key", Command::RunScheduled(run))
        })
    });
    assert_eq!(actual, expected);
}
