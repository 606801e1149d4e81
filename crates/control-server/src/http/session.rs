//! Session tokens.
//!
//! A session token is signed instead of stored, so sign-in works without a majority. The signature
//! covers the password hash, so a new password ends the account's sessions.

use data_encoding::{BASE64URL_NOPAD, HEXLOWER};
use jiff::Timestamp;
use quayvox_control::{Account, SignInSession, State, hash_token};
use quayvox_routing::Revision;

use crate::secrets::ClusterSecret;

pub const SESSION_LIFETIME_MS: i64 = 16 * 3_600_000;
/// A token that expires later than this after now was issued under a wrong clock.
const MAX_REMAINING_LIFETIME_MS: i64 = SESSION_LIFETIME_MS + 3_600_000;
const TOKEN_PREFIX: &str = "qvs1.";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifySessionError {
    #[error("the token is unknown, expired or revoked; sign in, or ask for a new token")]
    Malformed,
    #[error("the account has a new password, or was removed; sign in again")]
    WrongSignature,
    #[error("the session has expired; sign in again")]
    Expired,
    #[error(
        "the session was signed out, or revoked by an admin or the identity provider; sign in again"
    )]
    Ended,
}

/// Signs the expiry and the start revision of `session`.
pub fn issue_session_token(
    secret: &ClusterSecret,
    account: &Account,
    session: &SignInSession,
) -> String {
    let name = BASE64URL_NOPAD.encode(account.name.as_bytes());
    let mut claims = format!("{TOKEN_PREFIX}{name}.{}", session.expires_at_ms);
    if let Some(Revision { lineage, version }) = session.start_revision.map(Revision::from) {
        claims += &format!(".{lineage}.{version}");
    }
    let inputs = [claims.as_bytes(), account.password_hash.as_bytes()];
    format!("{claims}.{}", BASE64URL_NOPAD.encode(&secret.derive_bytes::<32>("session", &inputs)))
}

pub fn get_session_id(token: &str) -> String {
    HEXLOWER.encode(&hash_token(token)[..8])
}

fn parse_claims(token: &str) -> Option<SignInSession> {
    let mut claims = token.strip_prefix(TOKEN_PREFIX)?.rsplit_once('.')?.0.split('.');
    let account =
        String::from_utf8(BASE64URL_NOPAD.decode(claims.next()?.as_bytes()).ok()?).ok()?;
    let expires_at_ms = claims.next()?.parse().ok()?;
    let start_revision = match claims.next() {
        Some(lineage) => {
            Some(Revision::new(lineage.parse().ok()?, claims.next()?.parse().ok()?).into())
        }
        None => None,
    };
    let id = get_session_id(token);
    Some(SignInSession { id, account, expires_at_ms, start_revision, ..SignInSession::default() })
}

/// Returns the session that `token` describes, without its address.
pub fn verify_session_token(
    secret: &ClusterSecret,
    state: &State,
    token: &str,
    now: Timestamp,
) -> Result<SignInSession, VerifySessionError> {
    let session = parse_claims(token).ok_or(VerifySessionError::Malformed)?;
    // Hashes are compared, so that the comparison's time reveals nothing about the signature.
    let is_signed = state.find_account(&session.account).is_some_and(|account| {
        account.provider_identity.is_none()
            && hash_token(&issue_session_token(secret, account, &session)) == hash_token(token)
    });
    if !is_signed {
        return Err(VerifySessionError::WrongSignature);
    }
    check_session(state, &session, now).map(|()| session)
}

/// Fails if `session` has expired or ended.
pub fn check_session(
    state: &State,
    session: &SignInSession,
    now: Timestamp,
) -> Result<(), VerifySessionError> {
    let start_revision = session.start_revision.map(Revision::from).unwrap_or_default();
    let remaining_lifetime_ms = session.expires_at_ms.saturating_sub(now.as_millisecond());
    if !(1..=MAX_REMAINING_LIFETIME_MS).contains(&remaining_lifetime_ms) {
        Err(VerifySessionError::Expired)
    } else if state.sessions.has_ended(&session.id, &session.account, start_revision) {
        Err(VerifySessionError::Ended)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
            #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

            #[test]
            fn accepts_only_the_exact_unexpired_token(name in "\\PC{1,20}", index: prop::sample::Index, character: char) {
                let secret = ClusterSecret::new("key");
                let account = Account { name, password_hash: "hash".into(), ..Account::default() };
                let session = SignInSession { expires_at_ms: 1000, start_revision: Some(Default::default()), ..Default::default() };
    let token = issue_session_token(&secret, &account, &session);
                let mut state = State::default();
                state.principals.accounts.insert(quayvox_routing::fold_name(&account.name), account.into());
                let is_valid = |text: &str, time_ms| {
                    let now = Timestamp::from_millisecond(time_ms).unwrap();
                    verify_session_token(&secret, &state, text, now).is_ok()
                };
                prop_assert!(is_valid(&token, 999) && !is_valid(&token, 1000));

                let (mut altered, index) = (token.clone(), index.index(token.len()));
                altered.replace_range(index..=index, &character.to_string());
                prop_assert_eq!(is_valid(&altered, 999), altered == token);
            }
        }
}
