//! The token of a session from the provider. It holds the session, the account and the grant,
//! encrypted, so each node accepts it and can record it, with no majority at sign-in.

use data_encoding::BASE64URL_NOPAD;
use jiff::Timestamp;
use prost::Message;
use quayvox_api::types::ErrorCode;
use quayvox_control::{Account, ProviderSession, SignInSession, State};
use quayvox_routing::{MAX_NAME_LENGTH, normalize_spacing};

use super::groups::map_groups;
use super::provider::{Grant, Person};
use super::{ACCOUNT_PREFIX, Provider};
use crate::http::{HttpError, HttpResult, VerifySessionError, check_session, get_session_id};
use crate::secrets::ClusterSecret;

pub const TOKEN_PREFIX: &str = "qvo1.";
const TOKEN_PURPOSE: &str = "OpenID session";
const GRANT_PURPOSE: &str = "OpenID grant";

pub(super) fn encrypt_grant(secret: &ClusterSecret, grant: &Grant) -> bytes::Bytes {
    secret.encrypt(GRANT_PURPOSE, serde_json::to_vec(grant).expect("a grant is JSON")).into()
}

pub(super) fn decrypt_grant(secret: &ClusterSecret, session: &SignInSession) -> Option<Grant> {
    serde_json::from_slice(&secret.decrypt(GRANT_PURPOSE, &session.encrypted_grant)?).ok()
}

pub(super) fn format_identity(provider: &Provider, grant: &Grant) -> String {
    format!("{} {}", provider.config.issuer, grant.subject)
}

/// Completes `session` for `person`, and returns its token and its record.
pub fn create_session(
    provider: &Provider,
    secret: &ClusterSecret,
    state: &State,
    person: Person,
    session: SignInSession,
) -> HttpResult<(String, ProviderSession)> {
    let forbid = |message: String| HttpError::new(ErrorCode::Forbidden, message);
    let rights = map_groups(&provider.config.groups, &person.groups, &state.snapshot.topology);
    let rights = rights.ok_or_else(|| {
        forbid(format!(
            "{:?} has {} groups in the claim {:?}, and none of them has a role here, at a site that exists; ask an admin",
            person.name,
            person.groups.len(),
            provider.config.groups_claim
        ))
    })?;
    let provider_identity = Some(format_identity(provider, &person.grant));
    // One person keeps one account through a rename, so that its removal ends everything.
    let mut accounts = state.principals.accounts.values();
    let name = match accounts.find(|account| account.provider_identity == provider_identity) {
        Some(account) => account.name.clone(),
        None => format!("{ACCOUNT_PREFIX}{}", normalize_spacing(&person.name)),
    };
    let voice_name = quayvox_control::get_browser_user_name(&name);
    if voice_name.chars().count() > MAX_NAME_LENGTH || name.contains(char::is_control) {
        return Err(forbid(format!(
            "{voice_name:?} must have at most {MAX_NAME_LENGTH} characters and no control character"
        )));
    }
    let account = Account {
        name,
        role: rights.role.into(),
        sites: rights.sites,
        provider_identity,
        ..Account::default()
    };
    state.principals.check_provider_identity(&account).map_err(|error| forbid(error.message))?;
    let encrypted_grant = encrypt_grant(secret, &person.grant);
    let session = SignInSession { account: account.name.clone(), encrypted_grant, ..session };
    let mut record = ProviderSession { session, account };
    let token = encode_token(secret, &record);
    record.session.id = get_session_id(&token);
    Ok((token, record))
}

fn encode_token(secret: &ClusterSecret, record: &ProviderSession) -> String {
    let ciphertext = secret.encrypt(TOKEN_PURPOSE, record.encode_to_vec());
    format!("{TOKEN_PREFIX}{}", BASE64URL_NOPAD.encode(&ciphertext))
}

/// Returns the session and the account as they were at sign-in.
pub fn verify_token(
    secret: &ClusterSecret,
    state: &State,
    token: &str,
    now: Timestamp,
) -> Result<ProviderSession, VerifySessionError> {
    let decode_token = || {
        let ciphertext =
            BASE64URL_NOPAD.decode(token.strip_prefix(TOKEN_PREFIX)?.as_bytes()).ok()?;
        ProviderSession::decode(&secret.decrypt(TOKEN_PURPOSE, &ciphertext)?[..]).ok()
    };
    let mut record = decode_token().ok_or(VerifySessionError::Malformed)?;
    record.session.id = get_session_id(token);
    check_session(state, &record.session, now)?;
    let result = state.principals.check_provider_identity(&record.account);
    result.map(|()| record).map_err(|_| VerifySessionError::Ended)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn accepts_only_the_exact_unexpired_token(index: prop::sample::Index, character: char) {
            let secret = ClusterSecret::new("key");
            let session = SignInSession { expires_at_ms: 1000, ..Default::default() };
            let token = encode_token(&secret, &ProviderSession { session, ..Default::default() });
            let is_valid = |secret, text: &str, time_ms| {
                let now = Timestamp::from_millisecond(time_ms).unwrap();
                verify_token(secret, &State::default(), text, now).is_ok()
            };
            prop_assert!(is_valid(&secret, &token, 999) && !is_valid(&secret, &token, 1000));
            let other_secret = ClusterSecret::new("other key");
            prop_assert!(!is_valid(&other_secret, &token, 999));

            let (mut altered, index) = (token.clone(), index.index(token.len()));
            prop_assert!(!is_valid(&secret, &token[..index], 999));
            altered.replace_range(index..=index, &character.to_string());
            prop_assert_eq!(is_valid(&secret, &altered, 999), altered == token);
        }
    }
}
