//! Converts an uploaded audio file to the Opus frames that headsets play.

#[cfg(feature = "audio")]
mod decoding;
#[cfg(feature = "audio")]
mod encoding;

use std::time::Duration;

use bytes::Bytes;

/// In bytes. Two minutes of 24-bit stereo WAV at 48 kHz have 35 MB.
pub const MAX_FILE_SIZE: usize = 48 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranscodeError {
    #[error("an audio file has at most {MAX_FILE_SIZE} bytes, got {0}")]
    TooLarge(usize),
    #[error("the audio must last at most {} s; shorten it", .0.as_secs())]
    TooLong(Duration),
    #[error("the file is not WAV, MP3, M4A, Ogg, WebM, FLAC or AIFF audio")]
    UnknownFormat,
    #[error("the audio file's codec is not supported ({0}); save it as WAV or MP3")]
    UnknownCodec(String),
    #[error("the audio file is damaged or incomplete ({0})")]
    Damaged(String),
    #[error("the sample rate must be constant and in 8000..=192000 Hz, got {0}")]
    SampleRate(u32),
    #[error("the audio file has no audible sound")]
    Silent,
    #[error("this build cannot convert audio files; build it with `--features sound`")]
    NoEncoder,
}

/// Returns the audio of `file` as mono Opus frames of 20 ms, at the level of speech.
/// It blocks for about 1% of the audio's duration.
pub fn transcode_file(
    file: Bytes,
    max_duration: Duration,
    bits_per_second: u32,
) -> Result<Vec<Bytes>, TranscodeError> {
    if file.len() > MAX_FILE_SIZE {
        return Err(TranscodeError::TooLarge(file.len()));
    }
    #[cfg(feature = "audio")]
    {
        // The demuxers and decoders index by values from the file.
        let result = std::panic::catch_unwind(|| decoding::decode_file(file, max_duration));
        let track = result.map_err(|_| TranscodeError::Damaged("the decoder failed".into()))??;
        let mut frames = encoding::encode_track(track, bits_per_second)?;
        frames.truncate(max_duration.div_duration_f64(quayvox_audio::FRAME_DURATION).round() as usize);
        Ok(frames)
    }
    #[cfg(not(feature = "audio"))]
    {
        let _ = (max_duration, bits_per_second);
        Err(TranscodeError::NoEncoder)
    }
}
