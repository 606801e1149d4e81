//! Demuxes and decodes a file to mono PCM.

use std::io::Cursor;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use symphonia::core::codecs::registry::CodecRegistry;
use symphonia::core::errors::Error;
use symphonia::core::formats::TrackType;
use symphonia::core::io::MediaSourceStream;
use symphonia_adapter_libopus::OpusDecoder;

use crate::TranscodeError;

const SAMPLE_RATES: RangeInclusive<u32> = 8_000..=192_000;
/// Lossy codecs pad the audio by less than this.
const PADDING_TOLERANCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct MonoTrack {
    pub samples: Vec<f32>,
    pub sample_rate: u32,
}

impl From<Error> for TranscodeError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unsupported(feature) => Self::UnknownCodec(feature.into()),
            _ => Self::Damaged(error.to_string()),
        }
    }
}

pub fn decode_file(file: Bytes, max_duration: Duration) -> Result<MonoTrack, TranscodeError> {
    let source = MediaSourceStream::new(Box::new(Cursor::new(file)), Default::default());
    let mut reader = symphonia::default::get_probe()
        .probe(&Default::default(), source, Default::default(), Default::default())
        .map_err(|error| TranscodeError::UnknownFormat(error.to_string()))?;
    let (track_id, declared_length, parameters) = (reader.default_track(TrackType::Audio))
        .and_then(|track| Some((track.id, track.num_frames, track.codec_params.as_ref()?.audio()?)))
        .ok_or_else(|| TranscodeError::UnknownFormat("it has no audio track".into()))?;
    let mut codecs = CodecRegistry::new();
    symphonia::default::register_enabled_codecs(&mut codecs);
    codecs.register_audio_decoder::<OpusDecoder>();
    let mut decoder = codecs.make_audio_decoder(parameters, &Default::default())?;

    let (mut track, mut interleaved) = (MonoTrack::default(), Vec::<f32>::new());
    loop {
        let packet = match reader.next_packet() {
            Ok(Some(packet)) if packet.track_id == track_id => packet,
            Ok(Some(_)) => continue,
            Ok(None) => break,
            // A file that was written to a pipe declares no length.
            Err(Error::IoError(_)) if declared_length.is_none() => break,
            Err(error) => return Err(error.into()),
        };
        let buffer = decoder.decode(&packet)?;
        let (sample_rate, channel_count) = (buffer.spec().rate(), buffer.spec().channels().count());
        if !SAMPLE_RATES.contains(&sample_rate) || ![0, sample_rate].contains(&track.sample_rate) {
            return Err(TranscodeError::SampleRate(sample_rate));
        }
        track.sample_rate = sample_rate;
        interleaved.resize(buffer.samples_interleaved(), 0.0);
        buffer.copy_to_slice_interleaved(&mut interleaved);
        track.samples.extend(interleaved.chunks_exact(channel_count).map(|channels| {
            quayvox_audio::clamp_sample(channels.iter().sum::<f32>() / channel_count as f32)
        }));
        let duration = Duration::from_secs(track.samples.len() as u64) / sample_rate;
        if duration > max_duration + PADDING_TOLERANCE {
            return Err(TranscodeError::TooLong(max_duration));
        }
    }
    Ok(track)
}
