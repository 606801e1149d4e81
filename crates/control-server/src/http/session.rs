//! Session tokens.
//!
//! A session token is signed instead of stored, so sign-in works without a majority. The signature
//! covers the password hash, so a new password ends the account's sessions.

use data_encoding::{BASE64URL_NOPAD, HEXLOWER};
use jiff::Timestamp;
use quayvox_control::{Account, State, Token, hash_token};

use crate::secrets::ClusterSecret;

pub fn issue_session_token(
    secret: &ClusterSecret,
    account: &Account,
    expires_at_ms: i64,
) -> String {
    let claims =
        format!("qvs1.{}.{expires_at_ms}", BASE64URL_NOPAD.encode(account.name.as_bytes()));
    let inputs = [claims.as_bytes(), account.password_hash.as_bytes()];
    format!("{claims}.{}", BASE64URL_NOPAD.encode(&secret.derive_bytes::<32>("session", &inputs)))
}

pub fn get_session_id(token: &str) -> String {
    HEXLOWER.encode(&hash_token(token)[..8])
}

/// Returns the account's present permissions.
pub fn verify_session_token(
    secret: &ClusterSecret,
    state: &State,
    text: &str,
    now: Timestamp,
) -> Option<Token> {
    let mut parts = text.split('.').skip(1);
    let name = String::from_utf8(BASE64URL_NOPAD.decode(parts.next()?.as_bytes()).ok()?).ok()?;
    let expires_at_ms = parts.next()?.parse().ok()?;
    let account = state.find_account(&name)?;
    // Hashes are compared, so that the comparison's time reveals nothing about the signature.
    let hash = hash_token(&issue_session_token(secret, account, expires_at_ms));
    let is_active =
        now.as_millisecond() < expires_at_ms && !state.is_session_revoked(&get_session_id(text));
    (hash == hash_token(text) && is_active).then(|| Token {
        hash,
        name,
        role: account.role,
        sites: account.sites.clone(),
        expires_at_ms: Some(expires_at_ms),
    })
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
            let token = issue_session_token(&secret, &account, 1000);
            let mut state = State::default();
            state.accounts.insert(quayvox_routing::fold_name(&account.name), account.into());
            let is_valid = |text: &str, time_ms| {
                let now = Timestamp::from_millisecond(time_ms).unwrap();
                verify_session_token(&secret, &state, text, now).is_some()
            };
            prop_assert!(is_valid(&token, 999) && !is_valid(&token, 1000));

            let (mut altered, index) = (token.clone(), index.index(token.len()));
            altered.replace_range(index..=index, &character.to_string());
            prop_assert_eq!(is_valid(&altered, 999), altered == token);
        }
    }
}
