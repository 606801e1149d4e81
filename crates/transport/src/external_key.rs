//! A headset's private key that this process cannot read, such as a browser's non-extractable key.
//! Credentials with an empty `private_key` use it. It is the device's only key, for life.

use std::sync::{Arc, OnceLock};

use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};

use crate::pki::{PkiError, decode_certificate};

const SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;
const SCALAR_SIZE: usize = 32;
const DER_INTEGER: u8 = 0x02;
const DER_SEQUENCE: u8 = 0x30;

static INSTALLED_KEY: OnceLock<ExternalKey> = OnceLock::new();

/// Returns the ECDSA P-256 signature of a message's SHA-256, as the scalars r and s.
pub type SignMessage = fn(&[u8]) -> Option<[u8; 2 * SCALAR_SIZE]>;

#[derive(Clone, Debug)]
pub struct ExternalKey {
    /// An uncompressed point.
    pub public_key: Vec<u8>,
    pub sign_message: SignMessage,
}

impl ExternalKey {
    /// Fails if the process has an external key already.
    pub fn install(self) -> Result<&'static Self, PkiError> {
        INSTALLED_KEY
            .set(self)
            .map_err(|_| PkiError::from_cause("an external key is installed"))?;
        Self::get_installed()
    }

    pub fn get_installed() -> Result<&'static Self, PkiError> {
        INSTALLED_KEY.get().ok_or(PkiError::from_cause("private_key is empty"))
    }

    /// Returns a PKCS #10 request, in PEM. Each call gives another, since ECDSA is randomized.
    pub fn build_signing_request(&self) -> Result<String, PkiError> {
        Ok(rcgen::CertificateParams::default().serialize_request(self)?.pem()?)
    }

    pub(crate) fn attach_certificate(&self, certificate: &str) -> Result<CertifiedKey, PkiError> {
        Ok(CertifiedKey::new(vec![decode_certificate(certificate)?], Arc::new(self.clone())))
    }

    /// Returns the signature in DER.
    pub(crate) fn sign_bytes(&self, message: &[u8]) -> Result<Vec<u8>, PkiError> {
        let scalars = (self.sign_message)(message);
        Ok(encode_signature(&scalars.ok_or(PkiError::from_cause("the external key did not sign"))?))
    }
}

fn encode_signature(scalars: &[u8; 2 * SCALAR_SIZE]) -> Vec<u8> {
    let mut signature = vec![DER_SEQUENCE, 0];
    for scalar in scalars.chunks(SCALAR_SIZE) {
        let digits =
            &scalar[scalar.iter().position(|byte| *byte != 0).unwrap_or(SCALAR_SIZE - 1)..];
        let sign_prefix: &[u8] = if digits[0] < 0x80 { &[] } else { &[0] };
        signature.extend([DER_INTEGER, (sign_prefix.len() + digits.len()) as u8]);
        signature.extend(sign_prefix.iter().chain(digits));
    }
    signature[1] = signature.len() as u8 - 2;
    signature
}

impl rcgen::PublicKeyData for ExternalKey {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for ExternalKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        self.sign_bytes(message).map_err(|_| rcgen::Error::RemoteKeyError)
    }
}

impl SigningKey for ExternalKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SCHEME).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ECDSA
    }
}

impl Signer for ExternalKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        self.sign_bytes(message).map_err(|error| rustls::Error::General(error.to_string()))
    }

    fn scheme(&self) -> SignatureScheme {
        SCHEME
    }
}

/// About one scalar in 256 has a leading zero, and every second one has the top bit set.
#[test]
fn encoded_signatures_verify() {
    use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING as ALGORITHM, EcdsaKeyPair, KeyPair};
    let rng = ring::rand::SystemRandom::new();
    let document = EcdsaKeyPair::generate_pkcs8(&ALGORITHM, &rng).unwrap();
    let key = EcdsaKeyPair::from_pkcs8(&ALGORITHM, document.as_ref(), &rng).unwrap();
    for _ in 0..2000 {
        let scalars = key.sign(&rng, b"message").unwrap().as_ref().try_into().unwrap();
        let (public_key, signature) = (key.public_key().as_ref(), encode_signature(&scalars));
        assert!(crate::keyring::verify_signature(public_key, b"message", &signature).is_some());
    }
}
