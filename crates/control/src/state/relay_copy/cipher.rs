//! Turns a record into entries of the copy, and back.
//!
//! Every node must compute the same ciphertext, so an entry's nonce is its id, and repeats whenever the
//! record changes. AES-GCM-SIV (RFC 8452) then reveals only whether two values of one id are equal.

use std::collections::BTreeMap;

use aes_gcm_siv::aead::{Aead, KeyInit};
use aes_gcm_siv::{Aes256GcmSiv, Nonce};
use bytes::Bytes;
use prost::Message;
use quayvox_protocol::signing::CopyKey;
use ring::hmac;

use crate::state::digests::digest_bytes;

/// In bytes of plaintext. A longer record has several entries.
const MAX_PART_SIZE: usize = 15 << 10;
/// Set in the id of each entry that grants or ends access.
pub(super) const ACCESS_BIT: u64 = 1 << 63;

#[derive(Message)]
struct Part {
    #[prost(bytes = "bytes", tag = 1)]
    data: Bytes,
    /// The other fields are unset if the record has only this part.
    #[prost(uint32, tag = 2)]
    index: u32,
    #[prost(uint32, tag = 3)]
    count: u32,
    /// Of the whole record.
    #[prost(fixed64, tag = 4)]
    digest: u64,
}

pub(super) struct CopyCipher {
    aead: Aes256GcmSiv,
    id_key: hmac::Key,
}

/// Never 0, which is the id of the header.
pub(super) fn get_part_id(record_id: u64, index: u32) -> u64 {
    const STEP: u64 = 0x9e37_79b9_7f4a_7c16;
    let offset = record_id.wrapping_add(STEP.wrapping_mul(index.into()));
    record_id & ACCESS_BIT | offset & !ACCESS_BIT | 1
}

fn build_nonce(id: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&id.to_be_bytes());
    nonce.into()
}

impl CopyCipher {
    pub fn new(key: &CopyKey) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &key.0);
        let [aead_key, id_key] = [b"aead", b"name"].map(|purpose| hmac::sign(&key, purpose));
        Self {
            aead: Aes256GcmSiv::new_from_slice(aead_key.as_ref()).expect("the key has 32 bytes"),
            id_key: hmac::Key::new(hmac::HMAC_SHA256, id_key.as_ref()),
        }
    }

    /// Identifies the key, and does not reveal it.
    pub fn compute_key_id(&self) -> u64 {
        self.compute_record_id(&[], false)
    }

    /// Returns the id of the record's first entry. A relay cannot test a guess of `name` against it.
    pub fn compute_record_id(&self, name: &[u8], is_access: bool) -> u64 {
        let tag = hmac::sign(&self.id_key, name);
        let id = u64::from_be_bytes(*tag.as_ref().first_chunk().expect("the tag has 32 bytes"));
        id & !ACCESS_BIT | if is_access { ACCESS_BIT } else { 0 } | 1
    }

    /// Returns the values of the record's entries, in the order of [`get_part_id`].
    pub fn encrypt_record(&self, record_id: u64, record: Bytes) -> Vec<Bytes> {
        let count = record.len().div_ceil(MAX_PART_SIZE) as u32;
        let header = match count {
            0 | 1 => Part::default(),
            _ => Part { count, digest: digest_bytes(&record), ..Part::default() },
        };
        let values = (0..).zip(record.chunks(MAX_PART_SIZE)).map(|(index, data)| {
            let part = Part { data: record.slice_ref(data), index, ..header };
            let nonce = build_nonce(get_part_id(record_id, index));
            self.aead.encrypt(&nonce, &part.encode_to_vec()[..]).expect("a part is short").into()
        });
        values.collect()
    }

    /// Returns, by record id, each record of which `entries` has every part.
    pub fn decrypt_records<'a>(
        &self,
        entries: impl Iterator<Item = (u64, &'a Bytes)>,
    ) -> BTreeMap<u64, Bytes> {
        let parts = BTreeMap::from_iter(entries.filter_map(|(id, value)| {
            let plaintext = self.aead.decrypt(&build_nonce(id), &value[..]).ok()?;
            Some((id, Part::decode(Bytes::from(plaintext)).ok()?))
        }));
        let first_parts = parts.iter().filter(|(_, part)| part.index == 0);
        let records = first_parts.filter_map(|(&id, first)| {
            if first.count == 0 {
                return Some((id, first.data.clone()));
            }
            let data =
                (0..first.count).map(|index| Some(&parts.get(&get_part_id(id, index))?.data[..]));
            let record = data.collect::<Option<Vec<_>>>()?.concat();
            (digest_bytes(&record) == first.digest).then(|| (id, record.into()))
        });
        records.collect()
    }
}
