//! The one-time token, which is all that a new headset or node needs to know.

use std::net::SocketAddr;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD;

const PREFIX: &str = "QV1-";

/// Written as `QV1-SECRET-FINGERPRINT@ADDRESS,ADDRESS`.
#[derive(Clone, PartialEq, Eq)]
pub struct EnrolmentToken {
    pub secret: [u8; 16],
    /// See [`compute_ca_fingerprint`].
    pub ca_fingerprint: [u8; 16],
    /// The control nodes' HTTPS addresses.
    pub addresses: Vec<SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "enrolment token must have the form QV1-SECRET-FINGERPRINT@ADDRESS:PORT; \
     copy the whole output of `quayvox ctl user enrol`"
)]
pub struct ParseEnrolmentTokenError;

/// Returns the first 128 bits of the SHA-256 of `ca_certificate`, which is PEM.
pub fn compute_ca_fingerprint(ca_certificate: &str) -> [u8; 16] {
    let digest = ring::digest::digest(&ring::digest::SHA256, ca_certificate.trim().as_bytes());
    *digest.as_ref().first_chunk().expect("SHA-256 yields 32 bytes")
}

impl std::fmt::Display for EnrolmentToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [secret, fingerprint] =
            [self.secret, self.ca_fingerprint].map(|bytes| BASE32_NOPAD.encode(&bytes));
        let addresses: Vec<_> = self.addresses.iter().map(SocketAddr::to_string).collect();
        write!(formatter, "{PREFIX}{secret}-{fingerprint}@{}", addresses.join(","))
    }
}

impl FromStr for EnrolmentToken {
    type Err = ParseEnrolmentTokenError;

    /// Ignores letter case and white space.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.split_whitespace().collect::<String>().to_ascii_uppercase();
        let decode_part = |part: &str| BASE32_NOPAD.decode(part.as_bytes()).ok()?.try_into().ok();
        let parse_token = || {
            let (parts, addresses) = text.strip_prefix(PREFIX)?.split_once('@')?;
            let (secret, fingerprint) = parts.split_once('-')?;
            Some(Self {
                secret: decode_part(secret)?,
                ca_fingerprint: decode_part(fingerprint)?,
                addresses: addresses.split(',').map(str::parse).collect::<Result<_, _>>().ok()?,
            })
        };
        parse_token().ok_or(ParseEnrolmentTokenError)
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
        fn parses_formatted_token_in_lower_case(
            secret: [u8; 16], ca_fingerprint: [u8; 16], ip: std::net::IpAddr, port: u16,
        ) {
            let addresses = vec![SocketAddr::new(ip, port); 2];
            let token = EnrolmentToken { secret, ca_fingerprint, addresses };
            let text = format!(" {token}\n").to_lowercase();
            prop_assert!(text.parse::<EnrolmentToken>().unwrap() == token);
        }

        #[test]
        fn rejects_truncated_secret(text in "QV1-[A-Z2-7]{0,25}-\\PC{0,40}@192.0.2.1:1") {
            prop_assert!(text.parse::<EnrolmentToken>().is_err());
        }
    }
}
