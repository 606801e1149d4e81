//! The keys of SRTP (RFC 3711).

use std::fmt;

use rtc_srtp::context::Context;
use rtc_srtp::option::srtp_replay_protection;
use rtc_srtp::protection_profile::ProtectionProfile;

use super::MediaError;

const MASTER_KEY_LENGTH: usize = 16;
const REPLAY_WINDOW_PACKET_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SrtpSuite {
    AesCm128HmacSha1_80,
    AesCm128HmacSha1_32,
}

/// The key of one direction.
#[derive(Clone, PartialEq, Eq)]
pub struct SrtpKey {
    pub suite: SrtpSuite,
    /// The master key, then the master salt.
    pub material: [u8; 30],
}

impl fmt::Debug for SrtpKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SrtpKey").field("suite", &self.suite).finish_non_exhaustive()
    }
}

/// The state of one direction, which is plain RTP without a key.
#[derive(Default)]
pub(super) struct SrtpState {
    key: Option<SrtpKey>,
    pub context: Option<Context>,
}

impl SrtpState {
    /// An unchanged key keeps its context, whose rollover counter the peer relies on.
    pub fn set_key(&mut self, key: Option<&SrtpKey>) -> Result<(), MediaError> {
        if self.key.as_ref() != key {
            self.context = key.map(SrtpKey::create_context).transpose()?;
            self.key = key.cloned();
        }
        Ok(())
    }
}

impl SrtpKey {
    fn create_context(&self) -> Result<Context, MediaError> {
        let profile = match self.suite {
            SrtpSuite::AesCm128HmacSha1_80 => ProtectionProfile::Aes128CmHmacSha1_80,
            SrtpSuite::AesCm128HmacSha1_32 => ProtectionProfile::Aes128CmHmacSha1_32,
        };
        let provider = rtc_srtp::crypto::default_provider()
            .map_err(|error| MediaError::new("SRTP context", error))?;
        let (key, salt) = self.material.split_at(MASTER_KEY_LENGTH);
        let replay_protection = Some(srtp_replay_protection(REPLAY_WINDOW_PACKET_COUNT));
        Context::new(key, salt, profile, replay_protection, None, provider.crypto())
            .map_err(|error| MediaError::new("SRTP context", error))
    }
}
