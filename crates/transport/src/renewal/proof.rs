//! Signatures on a device's check and on its answer, so that neither end trusts the relay between them.

use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use ring::signature::KeyPair;

use super::Error;
use crate::Credentials;
use crate::external_key::ExternalKey;
use crate::keyring::{decode_key_pair, read_public_key, sign_bytes, verify_signature};
use crate::pki::{CertificateAuthority, PkiError, TlsCredentials};
use crate::trust::{TrustBundle, TrustedAuthority};

/// No certificate, TLS handshake message or revision, which the same keys sign, starts with these.
const CHECK_PREFIX: &[u8] = b"quayvox credentials check 1\0";
const UPDATE_PREFIX: &[u8] = b"quayvox credentials update 1\0";

fn encode_fields(prefix: &[u8], fields: &[&[u8]]) -> Vec<u8> {
    let mut message = prefix.to_vec();
    for field in fields {
        message.extend((field.len() as u64).to_be_bytes());
        message.extend(*field);
    }
    message
}

fn encode_check(check: &CredentialsCheck) -> Vec<u8> {
    let [bundle, certificate, request] =
        [&check.ca_certificate, &check.certificate, &check.certificate_request]
            .map(String::as_bytes);
    encode_fields(CHECK_PREFIX, &[bundle, certificate, request, &check.device_key])
}

/// No two signing requests are equal, so an update answers only one check.
fn encode_update(update: &CredentialsUpdate, check: &CredentialsCheck) -> Vec<u8> {
    let certificate = update.certificate.as_deref().unwrap_or_default();
    let fields = [&check.certificate_request, &update.ca_certificate, certificate];
    encode_fields(UPDATE_PREFIX, &fields.map(str::as_bytes))
}

fn build_unsigned_check(
    tls: &TlsCredentials,
    request: &str,
    device_key: &[u8],
) -> CredentialsCheck {
    CredentialsCheck {
        moved_address: None,
        ca_certificate: tls.ca_certificate.clone(),
        certificate: tls.certificate.clone(),
        certificate_request: request.into(),
        device_key: device_key.into(),
        signature: Vec::new(),
        device_signature: Vec::new(),
    }
}

pub fn build_check(credentials: &Credentials, request: &str) -> Result<CredentialsCheck, PkiError> {
    let device_key = decode_key_pair(credentials.get_device_key())?;
    let mut check =
        build_unsigned_check(&credentials.tls, request, device_key.public_key().as_ref());
    let message = encode_check(&check);
    check.signature = sign_bytes(&decode_key_pair(&credentials.tls.private_key)?, &message);
    check.device_signature = sign_bytes(&device_key, &message);
    Ok(check)
}

/// Returns a check that asks for another certificate of the same `key`.
pub fn build_external_check(
    tls: &TlsCredentials,
    key: &ExternalKey,
) -> Result<CredentialsCheck, PkiError> {
    let mut check = build_unsigned_check(tls, &key.build_signing_request()?, &key.public_key);
    check.signature = key.sign_bytes(&encode_check(&check))?;
    check.device_signature = check.signature.clone();
    Ok(check)
}

/// Returns the issuer of the certificate, if the sender holds both private keys.
pub fn verify_check<'a>(
    check: &CredentialsCheck,
    trusted: &'a TrustBundle,
) -> Result<&'a TrustedAuthority, PkiError> {
    let (issuer, message) = (trusted.find_issuer(&check.certificate)?, encode_check(check));
    verify_signature(&read_public_key(&check.certificate)?, &message, &check.signature)
        .and_then(|()| verify_signature(&check.device_key, &message, &check.device_signature))
        .ok_or(PkiError::from_cause("signature or device_signature does not match its key"))?;
    Ok(issuer)
}

pub fn sign_update(
    update: &mut CredentialsUpdate,
    check: &CredentialsCheck,
    issuer: &CertificateAuthority,
) -> Result<(), PkiError> {
    let key = decode_key_pair(&issuer.export_private_key())?;
    update.signature = sign_bytes(&key, &encode_update(update, check));
    Ok(())
}

fn verify_update(update: &CredentialsUpdate, check: &CredentialsCheck) -> Result<(), PkiError> {
    let trusted = TrustBundle::from_pem(&check.ca_certificate)?;
    let issuer = trusted.find_issuer(&check.certificate)?;
    verify_signature(&issuer.public_key, &encode_update(update, check), &update.signature)
        .ok_or(PkiError::Mismatch("the answer to a renewal request"))
}

/// Returns what replaces `previous`, if `update` answers `check`. `private_key` is that of the check's
/// signing request.
pub fn build_updated_credentials(
    previous: &TlsCredentials,
    check: &CredentialsCheck,
    private_key: &str,
    update: &CredentialsUpdate,
) -> Result<TlsCredentials, Error> {
    verify_update(update, check)?;
    let mut tls =
        TlsCredentials { ca_certificate: update.ca_certificate.clone(), ..previous.clone() };
    if let Some(certificate) = &update.certificate {
        (tls.certificate, tls.private_key) = (certificate.clone(), private_key.into());
    }
    tls.verify_signatures()?;
    let (expected, actual) = (previous.parse_subject()?.identity, tls.parse_subject()?.identity);
    if actual != expected {
        return Err(format!("expected a certificate of {expected:?}, got {actual:?}").into());
    }
    Ok(tls)
}
