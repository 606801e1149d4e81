//! Password hashes, and secrets that every control node derives identically.

use std::num::NonZeroU32;

use data_encoding::BASE64_NOPAD;
use ring::{aead, digest, hmac, pbkdf2};

const RETIRED_SECRET_PREFIX: &str = "retired-secret: ";
const PASSWORD_HASH_PREFIX: &str = "$pbkdf2-sha256$i=";
const PASSWORD_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(600_000).unwrap();

/// A key that all control nodes share. A secret derived from a request's idempotency key is the
/// same on each retry, whichever node serves it, and so matches the hash that was committed.
#[derive(Clone)]
pub struct ClusterSecret(hmac::Key);

impl ClusterSecret {
    pub fn new(ca_private_key: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, ca_private_key.as_bytes()))
    }

    /// Returns a line that holds the secret of `ca_private_key`, and does not reveal that key. HMAC
    /// replaces a key of over 64 bytes, such as any PEM key, with its hash.
    pub(crate) fn format_retired(ca_private_key: &str) -> String {
        let hash = digest::digest(&digest::SHA256, ca_private_key.as_bytes());
        format!("{RETIRED_SECRET_PREFIX}{}", BASE64_NOPAD.encode(hash.as_ref()))
    }

    pub(crate) fn parse_retired(line: &str) -> Option<Self> {
        let hash =
            BASE64_NOPAD.decode(line.strip_prefix(RETIRED_SECRET_PREFIX)?.as_bytes()).ok()?;
        Some(Self(hmac::Key::new(hmac::HMAC_SHA256, &hash)))
    }

    pub fn derive_bytes<const N: usize>(&self, purpose: &str, inputs: &[&[u8]]) -> [u8; N] {
        let mut context = hmac::Context::with_key(&self.0);
        for input in [purpose.as_bytes()].iter().chain(inputs) {
            context.update(&(input.len() as u64).to_be_bytes());
            context.update(input);
        }
        *context.sign().as_ref().first_chunk().expect("N is at most 32")
    }

    /// Returns a random nonce, and `plaintext` under ChaCha20-Poly1305 with the key of `purpose`.
    pub fn encrypt(&self, purpose: &str, mut plaintext: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; aead::NONCE_LEN] = rand::random();
        let (key, unique_nonce) =
            (self.derive_key(purpose), aead::Nonce::assume_unique_for_key(nonce));
        key.seal_in_place_append_tag(unique_nonce, aead::Aad::empty(), &mut plaintext)
            .expect("plaintext is under 256 GiB");
        [&nonce[..], &plaintext].concat()
    }

    /// Returns `None` unless `bytes` came from [`Self::encrypt`] with this secret and `purpose`.
    pub fn decrypt(&self, purpose: &str, bytes: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = bytes.split_first_chunk()?;
        let (nonce, mut buffer) = (aead::Nonce::assume_unique_for_key(*nonce), ciphertext.to_vec());
        let plaintext =
            self.derive_key(purpose).open_in_place(nonce, aead::Aad::empty(), &mut buffer);
        Some(plaintext.ok()?.to_vec())
    }

    fn derive_key(&self, purpose: &str) -> aead::LessSafeKey {
        let key = self.derive_bytes::<32>("encryption key", &[purpose.as_bytes()]);
        let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, &key);
        aead::LessSafeKey::new(key.expect("the key has 32 bytes"))
    }
}

/// Yields unpredictable bytes that are the same for each attempt of `actor` with `key`.
pub struct RequestSecret<'a> {
    pub secret: &'a ClusterSecret,
    pub actor: &'a str,
    pub key: &'a str,
}

impl RequestSecret<'_> {
    pub fn derive_bytes<const N: usize>(&self, purpose: &str) -> [u8; N] {
        self.secret.derive_bytes(purpose, &[self.actor.as_bytes(), self.key.as_bytes()])
    }
}

/// Returns a PHC string.
pub fn hash_password(password: &str, salt: [u8; 16]) -> String {
    let (mut hash, count) = ([0; 32], PASSWORD_ITERATION_COUNT);
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, count, &salt, password.as_bytes(), &mut hash);
    let (salt, hash) = (BASE64_NOPAD.encode(&salt), BASE64_NOPAD.encode(&hash));
    format!("{PASSWORD_HASH_PREFIX}{count}${salt}${hash}")
}

/// Takes as long with no `password_hash`, so that timing does not reveal which accounts exist.
pub fn verify_password(password: &str, password_hash: Option<&str>) -> bool {
    let Some((count, salt, hash)) = password_hash.and_then(parse_password_hash) else {
        std::hint::black_box(hash_password(password, [0; 16]));
        return false;
    };
    pbkdf2::verify(pbkdf2::PBKDF2_HMAC_SHA256, count, &salt, password.as_bytes(), &hash).is_ok()
}

fn parse_password_hash(text: &str) -> Option<(NonZeroU32, Vec<u8>, Vec<u8>)> {
    let mut parts = text.strip_prefix(PASSWORD_HASH_PREFIX)?.split('$');
    let count = parts.next()?.parse().ok()?;
    let mut decode_part = || BASE64_NOPAD.decode(parts.next()?.as_bytes()).ok();
    Some((count, decode_part()?, decode_part()?))
}
