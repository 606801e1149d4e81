//! The encoded entries of one leaf. Encoding a changed entry's 15 neighbours again would wait for
//! memory that no cache holds. See `journal/relay-scale.md`.

#[derive(Debug, Default)]
pub(super) struct EncodedLeaf {
    bytes: Box<[u8]>,
    /// Entry `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    offsets: [u32; Self::ENTRY_COUNT + 1],
}

impl EncodedLeaf {
    const ENTRY_COUNT: usize = 1 << super::tree::LEVEL_BITS;

    /// Encodes the leaf into the empty `buffer`. `try_encode_entry` appends the entry with a given
    /// index, or returns false if it is unchanged.
    pub fn encode_successor(
        &self,
        buffer: &mut Vec<u8>,
        try_encode_entry: impl Fn(u32, &mut Vec<u8>) -> bool,
    ) -> Self {
        let mut offsets = self.offsets;
        for (index, bounds) in self.offsets.windows(2).enumerate() {
            if !try_encode_entry(index as u32, buffer) {
                buffer.extend_from_slice(&self.bytes[bounds[0] as usize..bounds[1] as usize]);
            }
            offsets[index + 1] = buffer.len() as u32;
        }
        Self { bytes: buffer.as_slice().into(), offsets }
    }
}
