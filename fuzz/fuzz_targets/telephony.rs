//! The SDP of a peer, followed by its RTP.
#![no_main]

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_telephony::sip::{Negotiator, SrtpPolicy};
use quayvox_telephony::{Codec, PayloadFormat, RtpReceiver, SourceFilter};

const SESSION: &[u8] =
    b"v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\nm=audio 5000 RTP/AVP ";

libfuzzer_sys::fuzz_target!(|input: (&[u8], u8, Vec<(u8, &[u8])>)| {
    let (description, codec_index, packets) = input;
    let address = ([127, 0, 0, 1], 4000).into();
    let mut negotiator = Negotiator::new(address, &Codec::ALL, SrtpPolicy::Optional, [1; 30], 1);
    negotiator.create_offer(true);
    let _ = negotiator.handle_answer(description);
    let description = [SESSION, description].concat();
    let _ = negotiator.handle_answer(&description);
    let (format, key) = match negotiator.handle_offer(&description) {
        Ok((plan, _)) => (plan.receive_format, plan.receive_key),
        Err(_) => (PayloadFormat::new(Codec::ALL[usize::from(codec_index % 4)]), None),
    };
    negotiator.create_offer(false);

    let mut receiver = RtpReceiver::new(format, SourceFilter::Any, key.as_ref()).unwrap();
    let (mut now, mut samples) = (LocalTime::MIN_START, [0.0; 960]);
    for (delay_ms, packet) in packets {
        let _ = receiver.handle_datagram(now, address, packet);
        now += Duration::from_millis(delay_ms.into());
        if delay_ms > 0 {
            receiver.read_samples(now, &mut samples);
            assert!(samples.iter().all(|sample| sample.abs() < 4.0));
        }
    }
});
