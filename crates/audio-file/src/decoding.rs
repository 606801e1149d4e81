//! Demuxes and decodes a file to mono PCM.

use std::io::Cursor;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use symphonia::core::codecs::audio::well_known::CODEC_ID_MP3;
use symphonia::core::codecs::registry::CodecRegistry;
use symphonia::core::errors::Error;
use symphonia::core::formats::TrackType;
use symphonia::core::formats::well_known::FORMAT_ID_OGG;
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
        .map_err(|_| TranscodeError::UnknownFormat)?;
    let (header, parameters) = (reader.default_track(TrackType::Audio))
        .and_then(|track| Some((track, track.codec_params.as_ref()?.audio()?)))
        .ok_or(TranscodeError::UnknownFormat)?;
    let (track_id, declared_length) = (header.id, header.num_frames);
    // An MP3 file may end at any frame. Its length is an estimate unless it has the encoder's tag.
    let has_encoder_tag = parameters.codec == CODEC_ID_MP3 && header.delay.is_some();
    // A file that was written to a pipe declares no length, but Ogg marks its last page.
    let has_unmarked_end =
        declared_length.is_none() && reader.format_info().format != FORMAT_ID_OGG;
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
            Err(Error::IoError(_)) if has_unmarked_end => break,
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
    let padding_length = PADDING_TOLERANCE.as_secs_f64() * f64::from(track.sample_rate);
    if has_encoder_tag && declared_length > Some(track.samples.len() as u64 + padding_length as u64)
    {
        return Err(TranscodeError::Damaged("it is shorter than its header states".into()));
    }
    Ok(track)
}
