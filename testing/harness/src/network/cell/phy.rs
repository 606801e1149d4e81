//! The timing of 802.11n at 5 GHz: 20 MHz, one spatial stream and the long guard interval.

pub const SLOT_US: u64 = 9;
pub const SIFS_US: u64 = 16;
pub const PIFS_US: u64 = SIFS_US + SLOT_US;
pub const ACK_TIMEOUT_US: u64 = PIFS_US + LEGACY_PREAMBLE_US;
/// Transmissions that start within this time of each other collide.
pub const CARRIER_SENSE_US: u64 = 4;
pub const CF_END_US: u64 = 52;
pub const MAX_PPDU_US: u64 = 4000;
/// As in ns-3 3.37.
const MAX_BULK_PPDU_US: u64 = 2480;
const BULK_DATAGRAM_SIZE: usize = 1472;
const LEGACY_PREAMBLE_US: u64 = 20;
const HT_PREAMBLE_US: u64 = 36;
/// IPv4, UDP, LLC, CCMP, the QoS MAC header and the FCS.
const OVERHEAD_SIZE: usize = 20 + 8 + 8 + 16 + 26 + 4;
const ACK_SIZE: usize = 14;
const BLOCK_ACK_SIZE: usize = 32;

#[derive(Clone, Copy)]
pub struct Rate {
    bits_per_symbol: u64,
}

impl Rate {
    pub fn from_mcs(mcs: usize) -> Self {
        Self { bits_per_symbol: [26, 52, 78, 104, 156, 208, 234, 260][mcs] }
    }

    /// `byte_count` is the size of the UDP payload.
    pub fn compute_frame_us(self, byte_count: usize) -> u64 {
        self.compute_ppdu_us(byte_count + OVERHEAD_SIZE)
    }

    pub fn compute_ppdu_us(self, size: usize) -> u64 {
        HT_PREAMBLE_US + compute_symbols_us(size, self.bits_per_symbol)
    }

    /// An acknowledgement uses the highest mandatory rate that does not exceed this one.
    pub fn compute_ack_us(self, is_aggregate: bool) -> u64 {
        let bits_per_symbol = [96, 48].into_iter().find(|&bits| bits <= self.bits_per_symbol);
        let size = if is_aggregate { BLOCK_ACK_SIZE } else { ACK_SIZE };
        LEGACY_PREAMBLE_US + compute_symbols_us(size, bits_per_symbol.unwrap_or(24))
    }

    /// Returns the duration of one A-MPDU of a saturated upload.
    pub fn compute_bulk_ppdu_us(self) -> u64 {
        let subframe_size = compute_subframe_size(BULK_DATAGRAM_SIZE);
        let durations = (1..).map(|count| self.compute_ppdu_us(count * subframe_size));
        let longest = durations.take_while(|&duration| duration <= MAX_BULK_PPDU_US).last();
        longest.expect("one subframe fits at MCS 0")
    }
}

/// Returns the size that a UDP payload of `byte_count` bytes takes in an A-MPDU.
pub fn compute_subframe_size(byte_count: usize) -> usize {
    (4 + byte_count + OVERHEAD_SIZE).next_multiple_of(4)
}

fn compute_symbols_us(size: usize, bits_per_symbol: u64) -> u64 {
    4 * (22 + 8 * size as u64).div_ceil(bits_per_symbol)
}
