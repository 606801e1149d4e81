//! The SDP offers and answers of one call (RFC 3264), with SRTP keys (RFC 4568). It does no I/O.

use std::net::SocketAddr;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use sdp_types::{
    Attribute, Connection, Crypto, CryptoSuite, Direction, Media, MediaType, Origin, RtpMap,
    Session, SrtpKeyParam, Time, TransportProto,
};

use super::SrtpPolicy;
use crate::{Codec, PayloadFormat, SrtpKey, SrtpSuite};

const EVENT_ENCODING: &str = "telephone-event";
/// The payload type of events at each clock rate, in an offer.
const OFFERED_EVENTS: [(u8, u32); 2] = [(101, 8_000), (110, 48_000)];
const SECURE_PROTOCOL: &str = "RTP/SAVP";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NegotiationError {
    #[error("the SDP is malformed: {0}")]
    Malformed(String),
    #[error("the SDP has no RTP/AVP or RTP/SAVP audio stream")]
    NoAudio,
    #[error("the SDP has none of the configured codecs")]
    NoCodec,
    #[error("the SDP has no usable SRTP key")]
    NoKey,
    #[error("the SDP has no unicast connection address of the bridge's IP version")]
    NoAddress,
}

/// The result of an offer and its answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MediaPlan {
    pub remote_address: SocketAddr,
    pub send_format: PayloadFormat,
    pub receive_format: PayloadFormat,
    pub send_key: Option<SrtpKey>,
    pub receive_key: Option<SrtpKey>,
    /// The peer accepts audio. It does not while it holds the call.
    pub is_sending: bool,
    pub is_receiving: bool,
}

pub struct Negotiator {
    local_address: SocketAddr,
    codecs: Vec<Codec>,
    policy: SrtpPolicy,
    key_material: [u8; 30],
    /// The latest description that was sent. It has no streams before the first.
    local: Session,
}

fn get_encoding_name(codec: Codec) -> &'static str {
    match codec {
        Codec::Pcmu => "PCMU",
        Codec::Pcma => "PCMA",
        Codec::G722 => "G722",
        Codec::Opus => "opus",
    }
}

fn parse_attributes<T: std::str::FromStr>(media: &Media, name: &str) -> impl Iterator<Item = T> {
    let attributes = media.attributes.iter().filter(move |entry| entry.attribute == name);
    attributes.filter_map(|entry| entry.value.as_ref()?.trim().parse().ok())
}

/// Returns the formats of `media` in its order. A static payload type needs no `rtpmap`.
fn list_formats(media: &Media) -> Vec<RtpMap> {
    let static_maps = [Codec::Pcmu, Codec::Pcma, Codec::G722]
        .map(|codec| create_map(codec, PayloadFormat::new(codec).payload_type));
    let maps: Vec<RtpMap> = parse_attributes(media, "rtpmap").chain(static_maps).collect();
    let payload_types = media.fmt.split_whitespace().filter_map(|text| text.parse().ok());
    let find_map = |payload_type: u8| maps.iter().find(|map| map.payload_type == payload_type);
    payload_types.take(128).filter_map(find_map).cloned().collect()
}

fn create_map(codec: Codec, payload_type: u8) -> RtpMap {
    let mut map = RtpMap::new(payload_type, get_encoding_name(codec), codec.get_clock_rate());
    // Opus always declares two channels (RFC 7587, section 7).
    map.encoding_params = (codec == Codec::Opus).then(|| "2".into());
    map
}

fn is_map_of(map: &RtpMap, codec: Codec) -> bool {
    map.encoding_name.eq_ignore_ascii_case(get_encoding_name(codec))
        && map.clock_rate == codec.get_clock_rate()
        && (codec == Codec::Opus || map.encoding_params.as_ref().is_none_or(|count| count == "1"))
}

/// Prefers events at the clock rate of `codec`.
fn find_event_map(formats: &[RtpMap], codec: Codec) -> Option<&RtpMap> {
    let events =
        formats.iter().filter(|map| map.encoding_name.eq_ignore_ascii_case(EVENT_ENCODING));
    events.min_by_key(|map| map.clock_rate != codec.get_clock_rate())
}

fn find_format(formats: &[RtpMap], codec: Codec) -> Option<PayloadFormat> {
    let payload_type = formats.iter().find(|map| is_map_of(map, codec))?.payload_type;
    let event_payload_type = find_event_map(formats, codec).map(|map| map.payload_type);
    Some(PayloadFormat { codec, payload_type, event_payload_type })
}

/// Returns the first key of a supported suite that has no MKI and no session parameters.
fn find_key(media: &Media) -> Option<(Crypto, SrtpKey)> {
    parse_attributes(media, "crypto").find_map(|crypto: Crypto| {
        let suite = match crypto.crypto_suite {
            CryptoSuite::AesCm128HmacSha1_80 => SrtpSuite::AesCm128HmacSha1_80,
            CryptoSuite::AesCm128HmacSha1_32 => SrtpSuite::AesCm128HmacSha1_32,
            _ => return None,
        };
        let [parameter] = &crypto.key_params[..] else { return None };
        let material = BASE64_STANDARD.decode(&parameter.key_and_salt).ok()?.try_into().ok()?;
        (parameter.mki_and_length.is_none() && crypto.session_params.is_empty())
            .then_some((crypto, SrtpKey { suite, material }))
    })
}

fn find_direction(attributes: &[Attribute]) -> Option<Direction> {
    attributes.iter().find_map(|entry| entry.attribute.parse().ok())
}

fn find_audio_index(session: &Session) -> Result<usize, NegotiationError> {
    let is_usable = |media: &Media| {
        media.media == "audio"
            && media.port > 0
            && ["RTP/AVP", SECURE_PROTOCOL].contains(&&*media.proto)
    };
    // A peer may offer a plain and a secure stream as alternatives.
    let usable = session.medias.iter().enumerate().filter(|(_, media)| is_usable(media));
    let best = usable.min_by_key(|(_, media)| find_key(media).is_none());
    best.map(|(index, _)| index).ok_or(NegotiationError::NoAudio)
}

fn parse_session(bytes: &[u8]) -> Result<Session, NegotiationError> {
    Session::parse(bytes).map_err(|error| NegotiationError::Malformed(error.to_string()))
}

impl Negotiator {
    /// `key_material` and `session_id` are random.
    pub fn new(
        local_address: SocketAddr,
        codecs: &[Codec],
        policy: SrtpPolicy,
        key_material: [u8; 30],
        session_id: u32,
    ) -> Self {
        let mut local = Session::new(Origin::with_ip_addr(session_id, 0, local_address.ip()), "-");
        local.connection = Some(Connection::from_ip_addr(local_address.ip()));
        local.times = vec![Time::new(0, 0)];
        Self { local_address, codecs: codecs.into(), policy, key_material, local }
    }

    /// Offers all codecs at first, and later what is in use. `is_confidential` means that the
    /// signalling is encrypted, so that an optional key is worth offering (RFC 8643).
    pub fn create_offer(&mut self, is_confidential: bool) -> Vec<u8> {
        let mut medias = self.local.medias.clone();
        if let Ok(index) = find_audio_index(&self.local) {
            let attributes = &mut medias[index].attributes;
            attributes.pop();
            attributes.push(Direction::SendRecv.into());
            return self.write_description(medias);
        }
        let mut maps: Vec<RtpMap> = (self.codecs.iter())
            .map(|codec| create_map(*codec, PayloadFormat::new(*codec).payload_type))
            .collect();
        for (payload_type, clock_rate) in OFFERED_EVENTS {
            if maps.iter().any(|map| map.clock_rate == clock_rate) {
                maps.push(RtpMap::new(payload_type, EVENT_ENCODING, clock_rate));
            }
        }
        let is_required = self.policy == SrtpPolicy::Required;
        let crypto = (is_required || is_confidential)
            .then(|| Crypto::new(1, CryptoSuite::AesCm128HmacSha1_80));
        let media = self.create_media(is_required, &maps, crypto, Direction::SendRecv);
        self.write_description(vec![media])
    }

    pub fn handle_answer(&self, answer: &[u8]) -> Result<MediaPlan, NegotiationError> {
        let remote = parse_session(answer)?;
        let offer = &self.local.medias[find_audio_index(&self.local)?];
        let answer = &remote.medias[find_audio_index(&remote)?];
        let formats = list_formats(offer);
        let mut plan = self.create_plan(&remote, answer, |codec| find_format(&formats, codec))?;
        plan.send_key = find_key(offer).map(|(_, key)| key).filter(|_| plan.receive_key.is_some());
        if plan.send_key.is_none() && (plan.receive_key.is_some() || offer.proto == SECURE_PROTOCOL)
        {
            return Err(NegotiationError::NoKey);
        }
        Ok(plan)
    }

    /// Returns the answer too. After an error, the previous plan stays in force.
    pub fn handle_offer(&mut self, offer: &[u8]) -> Result<(MediaPlan, Vec<u8>), NegotiationError> {
        let remote = parse_session(offer)?;
        let index = find_audio_index(&remote)?;
        let offer = &remote.medias[index];
        let formats = list_formats(offer);
        let plan = self.create_plan(&remote, offer, |codec| find_format(&formats, codec))?;
        let codec = plan.send_format.codec;
        let mut maps = vec![create_map(codec, plan.send_format.payload_type)];
        maps.extend(
            find_event_map(&formats, codec)
                .map(|map| RtpMap::new(map.payload_type, EVENT_ENCODING, map.clock_rate)),
        );
        let crypto =
            find_key(offer).map(|(crypto, _)| Crypto::new(crypto.tag, crypto.crypto_suite));
        let direction = match (plan.is_sending, plan.is_receiving) {
            (true, true) => Direction::SendRecv,
            (true, false) => Direction::SendOnly,
            (false, true) => Direction::RecvOnly,
            (false, false) => Direction::Inactive,
        };
        let refuse_stream = |media: &Media| Media {
            port: 0,
            num_ports: None,
            media_title: None,
            connections: Vec::new(),
            bandwidths: Vec::new(),
            key: None,
            attributes: Vec::new(),
            ..media.clone()
        };
        let mut medias: Vec<Media> = remote.medias.iter().map(refuse_stream).collect();
        medias[index] = self.create_media(offer.proto == SECURE_PROTOCOL, &maps, crypto, direction);
        Ok((plan, self.write_description(medias)))
    }

    /// Selects the peer's first codec for which `find_receive_format` has a format.
    fn create_plan(
        &self,
        remote: &Session,
        media: &Media,
        find_receive_format: impl Fn(Codec) -> Option<PayloadFormat>,
    ) -> Result<MediaPlan, NegotiationError> {
        let formats = list_formats(media);
        let (send_format, receive_format) = (formats.iter())
            .filter_map(|map| self.codecs.iter().find(|codec| is_map_of(map, **codec)))
            .find_map(|codec| find_format(&formats, *codec).zip(find_receive_format(*codec)))
            .ok_or(NegotiationError::NoCodec)?;
        let receive_key = find_key(media).map(|(_, key)| key);
        if receive_key.is_none()
            && (self.policy == SrtpPolicy::Required || media.proto == SECURE_PROTOCOL)
        {
            return Err(NegotiationError::NoKey);
        }
        let address = (media.connections.first().or(remote.connection.as_ref()))
            .and_then(|connection| Some(connection.try_address().ok()?.ip))
            .filter(|address| {
                !address.is_multicast() && address.is_ipv4() == self.local_address.is_ipv4()
            })
            .ok_or(NegotiationError::NoAddress)?;
        let direction = find_direction(&media.attributes).or(find_direction(&remote.attributes));
        let direction = direction.unwrap_or_default();
        Ok(MediaPlan {
            remote_address: SocketAddr::new(address, media.port),
            send_format,
            receive_format,
            send_key: receive_key
                .as_ref()
                .map(|key| SrtpKey { material: self.key_material, ..*key }),
            receive_key,
            // The unspecified address is the hold of RFC 2543.
            is_sending: direction.has_recv() && !address.is_unspecified(),
            is_receiving: direction.has_send(),
        })
    }

    /// The direction is the last attribute.
    fn create_media(
        &self,
        is_secure: bool,
        maps: &[RtpMap],
        crypto: Option<Crypto>,
        direction: Direction,
    ) -> Media {
        let protocol = if is_secure { TransportProto::RtpSavp } else { TransportProto::RtpAvp };
        let payload_types: Vec<String> =
            maps.iter().map(|map| map.payload_type.to_string()).collect();
        let mut media = Media::new(
            MediaType::Audio,
            self.local_address.port(),
            protocol,
            payload_types.join(" "),
        );
        for map in maps {
            media.attributes.push(Attribute::with_value("rtpmap", map));
            if map.encoding_name == EVENT_ENCODING {
                media
                    .attributes
                    .push(Attribute::with_value("fmtp", format!("{} 0-15", map.payload_type)));
            }
        }
        if let Some(mut crypto) = crypto {
            crypto.add_key_param(SrtpKeyParam::new(BASE64_STANDARD.encode(self.key_material)));
            media.attributes.push(Attribute::with_value("crypto", crypto));
        }
        media.attributes.extend([Attribute::with_value("ptime", 20), direction.into()]);
        media
    }

    fn write_description(&mut self, medias: Vec<Media>) -> Vec<u8> {
        self.local.origin.sess_version += u64::from(self.local.medias != medias);
        self.local.medias = medias;
        let mut bytes = Vec::new();
        self.local.write(&mut bytes).expect("writing to a Vec cannot fail");
        bytes
    }
}
