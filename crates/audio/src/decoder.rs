//! Opus decoding and concealment of 20 ms mono frames.

use opusic_c::ErrorCode;
use opusic_sys::OpusDecoder;

use crate::{CodecError, FRAME_SAMPLE_COUNT, FrameSamples, SAMPLE_RATE};

/// libopus documents its state as one position-independent block, so a clone is a snapshot.
/// `opusic_c::Decoder` does not expose that block. `u128` gives it the alignment of `malloc`.
#[derive(Clone)]
pub struct Decoder(Box<[u128]>);

impl Decoder {
    pub fn new() -> Result<Self, CodecError> {
        // SAFETY: the function only computes a size.
        let size = unsafe { opusic_sys::opus_decoder_get_size(1) } as usize;
        let mut decoder = Self(vec![0; size.div_ceil(size_of::<u128>())].into());
        decoder.reset_state()?;
        Ok(decoder)
    }

    /// Decodes `payload`, or conceals a lost frame if `payload` is empty.
    pub fn decode_frame(
        &mut self,
        payload: &[u8],
        output: &mut FrameSamples,
    ) -> Result<(), CodecError> {
        self.decode_payload(payload, output, false)
    }

    /// Decodes a lost frame from the in-band FEC of the frame after it.
    pub fn decode_fec(
        &mut self,
        next_payload: &[u8],
        output: &mut FrameSamples,
    ) -> Result<(), CodecError> {
        self.decode_payload(next_payload, output, true)
    }

    pub fn reset_state(&mut self) -> Result<(), CodecError> {
        // SAFETY: the block has the size that libopus requires for one channel.
        let result =
            unsafe { opusic_sys::opus_decoder_init(self.as_mut_ptr(), SAMPLE_RATE as i32, 1) };
        check_result(result).map(drop)
    }

    fn as_mut_ptr(&mut self) -> *mut OpusDecoder {
        self.0.as_mut_ptr().cast()
    }

    fn decode_payload(
        &mut self,
        payload: &[u8],
        output: &mut FrameSamples,
        uses_fec: bool,
    ) -> Result<(), CodecError> {
        let size = payload.len().try_into().map_err(|_| CodecError::PayloadSize(payload.len()))?;
        // SAFETY: `new` has initialized the state, and each buffer is passed with its length.
        // libopus conceals if `size` is 0, and then does not read `payload`.
        let result = unsafe {
            opusic_sys::opus_decode_float(
                self.as_mut_ptr(),
                payload.as_ptr(),
                size,
                output.as_mut_ptr(),
                output.len() as i32,
                uses_fec.into(),
            )
        };
        match check_result(result)? {
            FRAME_SAMPLE_COUNT => Ok(()),
            sample_count => Err(CodecError::SampleCount(sample_count)),
        }
    }
}

/// A negative result of libopus is an error code.
fn check_result(result: i32) -> Result<usize, CodecError> {
    usize::try_from(result).map_err(|_| ErrorCode::from(result).into())
}
