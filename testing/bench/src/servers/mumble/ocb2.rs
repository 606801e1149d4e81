//! OCB2-AES128, which Mumble uses for voice. The mode is cryptographically broken, so maintained
//! libraries omit it; only this benchmark client uses it.

use aes::Aes128;
use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};

const BLOCK_SIZE: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Encrypt,
    Decrypt,
}

pub struct Ocb2(Aes128);

impl Ocb2 {
    pub fn new(key: [u8; BLOCK_SIZE]) -> Self {
        Self(Aes128::new(&key.into()))
    }

    /// Transforms `data` in place, and returns its tag. `nonce` is a little-endian counter.
    pub fn transform_message(
        &self,
        direction: Direction,
        nonce: u128,
        data: &mut [u8],
    ) -> [u8; BLOCK_SIZE] {
        let encrypt_block = |block| self.transform_block(Direction::Encrypt, block);
        let select_plaintext =
            |input, output| if direction == Direction::Encrypt { input } else { output };
        let (mut offset, mut checksum) = (double_block(encrypt_block(nonce.swap_bytes())), 0);
        let (blocks, tail) =
            data.split_at_mut(data.len().saturating_sub(1) / BLOCK_SIZE * BLOCK_SIZE);
        for block in blocks.as_chunks_mut().0 {
            let input = u128::from_be_bytes(*block);
            let output = offset ^ self.transform_block(direction, offset ^ input);
            *block = output.to_be_bytes();
            checksum ^= select_plaintext(input, output);
            offset = double_block(offset);
        }
        // The checksum takes the zero-extended final ciphertext, XORed with the pad.
        let pad = encrypt_block(offset ^ (tail.len() as u128 * 8));
        let extend_tail = |tail: &[u8]| {
            u128::from_be_bytes(std::array::from_fn(|index| *tail.get(index).unwrap_or(&0)))
        };
        let input = extend_tail(tail);
        tail.iter_mut().zip(pad.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        checksum ^= pad ^ if direction == Direction::Encrypt { extend_tail(tail) } else { input };
        encrypt_block(checksum ^ offset ^ double_block(offset)).to_be_bytes()
    }

    fn transform_block(&self, direction: Direction, block: u128) -> u128 {
        let mut block = block.to_be_bytes().into();
        match direction {
            Direction::Encrypt => self.0.encrypt_block(&mut block),
            Direction::Decrypt => self.0.decrypt_block(&mut block),
        }
        u128::from_be_bytes(block.into())
    }
}

/// Multiplies by x in GF(2^128).
fn double_block(block: u128) -> u128 {
    (block << 1) ^ ((block >> 127) * 0x87)
}
