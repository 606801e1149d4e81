//! The rule for a local account's new password. Stored passwords are not checked again.

use std::ops::RangeInclusive;

use zxcvbn::{Score, zxcvbn};

const PASSWORD_LENGTHS: RangeInclusive<usize> = 8..=1024;
/// At least 10^8 guesses, which take years at the sign-in rate limit.
const MIN_SCORE: Score = Score::Three;

/// No message contains the password.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum CheckPasswordError {
    #[error("password must have {PASSWORD_LENGTHS:?} characters, got {0}")]
    Length(usize),
    #[error("password is too easy to guess; use four unrelated words, or a generated one. {0}")]
    Weak(String),
}

pub fn check_password(password: &str, account_name: &str) -> Result<(), CheckPasswordError> {
    let length = password.chars().count();
    if !PASSWORD_LENGTHS.contains(&length) {
        return Err(CheckPasswordError::Length(length));
    }
    let mut context = vec!["quayvox", "dispatcher", account_name];
    context.extend(account_name.split(|character: char| !character.is_alphanumeric()));
    let estimate = zxcvbn(password, &context);
    if estimate.score() >= MIN_SCORE {
        return Ok(());
    }
    let warning = estimate.feedback().and_then(|feedback| feedback.warning());
    Err(CheckPasswordError::Weak(warning.map(|warning| warning.to_string()).unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_common_patterned_and_name_based_passwords() {
        let repeated = "a".repeat(1024);
        let passwords = ["password", "P@ssw0rd1", "12345678", "qwertyuiop", "        ", &repeated];
        for password in passwords.into_iter().chain(["Quayvox2027", "Søren Ågård", "ågårdsøren"])
        {
            let result = check_password(password, "Søren Ågård");
            assert!(matches!(result, Err(CheckPasswordError::Weak(_))), "{password}: {result:?}");
        }
    }

    #[test]
    fn accepts_passphrases_and_generated_passwords() {
        for password in ["gantry herring violet oak", "kT7#pq2Lz9", "kran sild æble nordvest"] {
            assert_eq!(check_password(password, "Søren Ågård"), Ok(()), "{password}");
        }
    }
}
