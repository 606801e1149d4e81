//! The agent against a scripted peer. Process tests run it against other programs.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::Duration;

use quayvox_node::Clock;
use quayvox_telephony::Codec;
use quayvox_telephony::sip::{
    CallState, Caller, DialError, EndReason, Rejection, SipAgent, SipConfig,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rsipstack::dialog::authenticate::compute_digest;
use rsipstack::sip::Method;
use rsipstack::sip::headers::auth::Algorithm;

use crate::peer::{
    LOOPBACK_PEER, Peer, TIMEOUT, get_header, start_agent, wait_for_state, wait_until,
};

fn get_rtp_port(message: &str) -> u16 {
    message.split_once("m=audio ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

fn start_with_pbx(settings: &str) -> (SipAgent, Peer) {
    let mut pbx = Peer::bind("127.0.0.1");
    let address = pbx.socket.local_addr().unwrap();
    let agent =
        start_agent(&format!("[pbx]\naddress = '{address}'\nusername = 'quay'\n{settings}"));
    pbx.agent_address = agent.get_address();
    (agent, pbx)
}

#[test]
fn answers_a_call_and_follows_its_hold_and_its_change_of_codec() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let mut peer = Peer::connect(&agent);
    let (incoming, _) = peer.establish_call(&agent, "");
    assert_eq!(incoming.extension, "700");
    assert_eq!(incoming.caller, Caller { number: "+4021".into(), name: "Gate".into() });
    let mut call = incoming.call;
    wait_for_state(&mut call, clock, CallState::Connected);
    let first_packet = peer.receive_frame(&mut call);
    assert_eq!((first_packet[1] & 0x7f, first_packet.len()), (0, 172));

    let response =
        peer.run_transaction("INVITE", "", &peer.create_sdp("RTP/AVP 0\na=sendonly"), 200);
    assert!(response.contains("a=recvonly"), "{response}");
    wait_for_state(&mut call, clock, CallState::Held);
    call.write_samples(&[0.0; 960]);
    peer.run_transaction("INVITE", "", &peer.create_sdp("RTP/AVP 18"), 488);

    // An INVITE without SDP gets an offer, which its ACK answers.
    peer.send_request("INVITE", "", "");
    assert!(peer.receive_response("INVITE", 200).contains("a=sendrecv"));
    peer.send_request("ACK", "", &peer.create_sdp("RTP/AVP 0"));
    wait_for_state(&mut call, clock, CallState::Connected);

    peer.run_transaction("UPDATE", "", &peer.create_sdp("RTP/AVP 9"), 200);
    call.receive_packets(clock.now());
    assert_eq!(call.get_codec(), Some(Codec::G722));
    let packet = peer.receive_frame(&mut call);
    assert_eq!((packet[1] & 0x7f, &packet[8..12]), (9, &first_packet[8..12]));
    assert_eq!(packet[3], first_packet[3].wrapping_add(1));

    let content_type = "Content-Type: application/dtmf-relay\r\n";
    peer.run_transaction("INFO", content_type, "Signal=*\r\nDuration=160\r\n", 200);
    call.receive_packets(clock.now());
    assert_eq!(call.poll_digit(), Some('*'));

    peer.run_transaction("BYE", "", "", 200);
    wait_for_state(&mut call, clock, CallState::Ended(EndReason::RemoteHangUp));
    wait_until(|| agent.get_status().call_count == 0);
}

#[test]
fn sends_rtp_to_where_the_callers_rtp_comes_from() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let mut peer = Peer::connect(&agent);
    let (mut incoming, response) = peer.establish_call(&agent, "");
    let _signalled_socket = std::mem::replace(&mut peer.rtp, Peer::bind("127.0.0.1").rtp);
    let packet = [&[0x80, 0][..], &[1; 170]].concat();
    peer.rtp.send_to(&packet, ("127.0.0.1", get_rtp_port(&response))).unwrap();
    wait_until(|| {
        incoming.call.receive_packets(clock.now());
        incoming.call.get_counters().accepted_packet_count == 1
    });
    assert_eq!(peer.receive_frame(&mut incoming.call).len(), 172);
}

#[test]
fn a_renegotiated_address_replaces_a_source_that_still_sends() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let mut peer = Peer::connect(&agent);
    let (incoming, response) = peer.establish_call(&agent, "");
    let (mut call, mut other_socket) = (incoming.call, Peer::bind("127.0.0.1").rtp);
    let packet = [&[0x80, 0][..], &[1; 170]].concat();
    for expected_count in 1..=3 {
        std::mem::swap(&mut peer.rtp, &mut other_socket);
        peer.run_transaction("INVITE", "", &peer.create_sdp("RTP/AVP 0"), 200);
        other_socket.send_to(&packet, ("127.0.0.1", get_rtp_port(&response))).unwrap();
        wait_until(|| {
            call.receive_packets(clock.now());
            call.get_counters().unknown_source_count == expected_count
        });
        assert_eq!(peer.receive_frame(&mut call).len(), 172);
    }
}

#[test]
fn reads_numbers_and_names_as_pbxs_write_them() {
    let agent = start_agent(LOOPBACK_PEER);
    let mut peer = Peer::connect(&agent);
    let identity = "P-Asserted-Identity: \"Ana <4>\" <sip:2001@pbx>, <tel:+312001>\r\n";
    for (headers, [old, new], expected) in [
        ("", ["sip:700@", "sip:700;npdi@"], ["+4021", "Gate"]),
        ("", ["4021@127.0.0.1", "4021;phone-context=port@pbx;user=phone"], ["+4021", "Gate"]),
        ("", ["sip:%2B4021@127.0.0.1", "tel:+4021"], ["+4021", "Gate"]),
        ("", ["Gate", "\"S\u{f8}ren\""], ["+4021", "S\u{f8}ren"]),
        (identity, ["Gate", "Anonymous"], ["2001", "Ana <4>"]),
    ] {
        peer.start_dialog();
        let request = peer.format_request("INVITE", headers, "").replace(old, new);
        let latin1: Vec<u8> = request.chars().map(|character| character as u8).collect();
        peer.socket.send_to(&latin1, agent.get_address()).unwrap();
        let incoming = agent.receive_call(TIMEOUT).unwrap();
        assert_eq!(incoming.extension, "700");
        assert_eq!([incoming.caller.number, incoming.caller.name], expected);
    }
}

#[test]
fn ends_a_call_without_rtp_unless_it_is_held_or_sends_rtcp() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let mut peer = Peer::connect(&agent);
    let (incoming, response) = peer.establish_call(&agent, "");
    let (mut call, start) = (incoming.call, clock.now());
    let mut get_state = |seconds| {
        call.receive_packets(start + Duration::from_secs(seconds));
        call.get_state().clone()
    };
    wait_until(|| get_state(0) == CallState::Connected);
    peer.rtp
        .send_to(&[0x80, 201, 0, 1, 0, 0, 0, 1], ("127.0.0.1", get_rtp_port(&response) + 1))
        .unwrap();
    peer.run_transaction("OPTIONS", "", "", 200);
    assert_eq!([25, 50].map(&mut get_state), [CallState::Connected, CallState::Connected]);
    peer.run_transaction("INVITE", "", &peer.create_sdp("RTP/AVP 0\na=inactive"), 200);
    assert_eq!([51, 500].map(&mut get_state), [CallState::Held, CallState::Held]);
    peer.run_transaction("INVITE", "", &peer.create_sdp("RTP/AVP 0"), 200);
    assert_eq!([600, 629].map(&mut get_state), [CallState::Connected, CallState::Connected]);
    assert_eq!(get_state(631), CallState::Ended(EndReason::RtpTimeout));
    peer.send_response(&peer.receive_request("BYE"), "200 OK", "", "");
}

#[test]
fn a_call_survives_the_loss_of_its_tcp_connection() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let mut peer = Peer::connect(&agent);
    let send_request = |peer: &mut Peer, method, body: &str| {
        let mut stream = TcpStream::connect(agent.get_address()).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let request = peer.format_request(method, "", body).replace("2.0/UDP", "2.0/TCP");
        stream.write_all(request.as_bytes()).unwrap();
        BufReader::new(stream)
            .lines()
            .map(Result::unwrap)
            .skip_while(|line| line != "SIP/2.0 200 OK")
    };
    let offer = peer.create_sdp("RTP/AVP 0");
    let mut response = send_request(&mut peer, "INVITE", &offer);
    let mut call = agent.receive_call(TIMEOUT).unwrap().call;
    call.answer();
    peer.to = response.find_map(|line| Some(line.strip_prefix("To: ")?.into())).unwrap();
    drop(response);
    drop(send_request(&mut peer, "ACK", ""));
    wait_for_state(&mut call, clock, CallState::Connected);
    assert_eq!(peer.receive_frame(&mut call).len(), 172);
    assert!(send_request(&mut peer, "BYE", "").next().is_some());
    wait_for_state(&mut call, clock, CallState::Ended(EndReason::RemoteHangUp));
}

#[test]
fn publishes_the_public_address_and_a_configured_port() {
    let agent = start_agent(&format!(
        "public_address = '127.0.0.7'\nrtp_ports = [10001, 10999]\n{LOOPBACK_PEER}"
    ));
    let (_incoming, response) = Peer::connect(&agent).establish_call(&agent, "");
    assert!(response.contains("c=IN IP4 127.0.0.7\r"), "{response}");
    assert!(get_header(&response, "Contact").contains("@127.0.0.7:"), "{response}");
    let port = get_rtp_port(&response);
    assert!((10002..10999).contains(&port) && port.is_multiple_of(2), "{port}");
}

#[test]
fn ignores_every_source_that_is_not_a_peer() {
    for settings in ["", "peers = [{ address = '127.0.0.2/31' }]"] {
        let agent = start_agent(settings);
        let mut peer = Peer::connect(&agent);
        peer.send_request("INVITE", "", &peer.create_sdp("RTP/AVP 0"));
        let mut stream = TcpStream::connect(agent.get_address()).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
        wait_until(|| agent.get_status().unknown_source_count == 2);
        assert!(agent.receive_call(Duration::ZERO).is_none());
    }
}

#[test]
fn authenticates_a_peer_and_accepts_each_nonce_once() {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(b"secret\n").unwrap();
    let agent = start_agent(&format!(
        "peers = [{{ address = '127.0.0.0/8' }}, {{ address = '127.0.0.1', username = 'pbx', password_file = {:?} }}]",
        file.path()
    ));
    let mut peer = Peer::connect(&agent);
    let offer = peer.create_sdp("RTP/AVP 0");
    let create_header = |peer: &mut Peer, username, password| {
        let challenge = peer.run_transaction("INVITE", "", &offer, 401);
        let nonce = challenge.split_once("nonce=\"").unwrap().1.split('"').next().unwrap();
        let uri = "sip:700@127.0.0.1";
        let digest = compute_digest(
            username,
            password,
            "quayvox",
            nonce,
            &Method::Invite,
            uri,
            Algorithm::Md5,
            None,
        );
        format!(
            "Authorization: Digest username=\"{username}\", realm=\"quayvox\", nonce=\"{nonce}\", \
             uri=\"{uri}\", response=\"{digest}\"\r\n"
        )
    };
    for (username, password) in [("pbx", "wrong"), ("other", "secret")] {
        let header = create_header(&mut peer, username, password);
        peer.run_transaction("INVITE", &header, &offer, 403);
    }
    let header = create_header(&mut peer, "pbx", "secret");
    assert_eq!(agent.get_status().call_count, 0);
    let _incoming = peer.establish_call(&agent, &header);
    peer.start_dialog();
    assert!(peer.run_transaction("INVITE", &header, &offer, 401).contains("stale=true"));
}

#[test]
fn limits_calls_and_takes_none_while_it_drains() {
    let agent = start_agent(&format!("max_calls = 1\n{LOOPBACK_PEER}"));
    let [mut first, mut second] = [(); 2].map(|()| Peer::connect(&agent));
    let offer = second.create_sdp("RTP/AVP 0");
    let _incoming = first.establish_call(&agent, "");
    assert!(second.run_transaction("INVITE", "", &offer, 503).contains("max_calls of 1"));
    second.run_transaction("OPTIONS", "", "", 200);
    agent.set_draining(true);
    second.run_transaction("OPTIONS", "", "", 503);
    first.run_transaction("INVITE", "", &offer, 200);
    first.run_transaction("BYE", "", "", 200);
    wait_until(|| agent.get_status().call_count == 0);
    second.run_transaction("INVITE", "", &offer, 503);
    agent.set_draining(false);
    second.establish_call(&agent, "");
}

#[test]
fn a_rejected_or_cancelled_call_frees_its_slot() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let mut peer = Peer::connect(&agent);
    let offer = peer.create_sdp("RTP/AVP 0");
    for (rejection, status) in [(Rejection::UnknownExtension, 404), (Rejection::Busy, 486)] {
        peer.send_request("INVITE", "", &offer);
        agent.receive_call(TIMEOUT).unwrap().call.reject(rejection);
        peer.receive_response("INVITE", status);
    }
    peer.send_request("INVITE", "", &offer);
    let mut call = agent.receive_call(TIMEOUT).unwrap().call;
    peer.send_request("CANCEL", "", "");
    peer.receive_response("INVITE", 487);
    wait_for_state(&mut call, clock, CallState::Ended(EndReason::RemoteHangUp));
    wait_until(|| agent.get_status().call_count == 0);
    peer.run_transaction("INVITE", "Require: 100rel\r\n", &offer, 420);
    peer.run_transaction("BYE", "", "", 481);
    peer.run_transaction("REGISTER", "", "", 405);
}

#[test]
fn a_callers_name_stays_text() {
    let agent = start_agent(LOOPBACK_PEER);
    for (display_name, expected) in [
        (r#""<script>alert(1)</script>""#, "<script>alert(1)</script>"),
        (r#""Berth 4, \"Ana\"; \\""#, r#"Berth 4, "Ana"; \"#),
        ("\"Zo\u{eb}\u{1b}[2J\u{202e}\"", "Zo\u{eb}[2J"),
        ("", ""),
    ] {
        let mut peer = Peer::connect(&agent);
        peer.display_name = display_name;
        let (incoming, _) = peer.establish_call(&agent, "");
        assert_eq!(incoming.caller, Caller { number: "+4021".into(), name: expected.into() });
        drop(incoming);
        let request = peer.receive_request("BYE");
        assert!(get_header(&request, "To").ends_with("4021@127.0.0.1>;tag=1"), "{request}");
        peer.send_response(&request, "200 OK", "", "");
    }
}

#[test]
fn ends_a_session_that_the_caller_does_not_refresh() {
    let (agent, clock) =
        (start_agent(&format!("session_interval_s = 4\n{LOOPBACK_PEER}")), Clock::new());
    let mut peer = Peer::connect(&agent);
    let offer = peer.create_sdp("RTP/AVP 0");
    let response =
        peer.run_transaction("INVITE", "Supported: timer\r\nSession-Expires: 3\r\n", &offer, 422);
    assert_eq!(get_header(&response, "Min-SE"), "4");
    let (mut incoming, response) = peer.establish_call(&agent, "Supported: timer\r\nx: 900\r\n");
    assert_eq!(get_header(&response, "Session-Expires"), "900;refresher=uac");
    peer.run_transaction("UPDATE", "Supported: timer\r\nSession-Expires: 4\r\n", "", 200);
    wait_for_state(&mut incoming.call, clock, CallState::Ended(EndReason::SessionExpired));
    peer.receive_request("BYE");
}

#[test]
fn refreshes_a_session_until_the_caller_no_longer_knows_it() {
    let (agent, clock) =
        (start_agent(&format!("session_interval_s = 4\n{LOOPBACK_PEER}")), Clock::new());
    let mut peer = Peer::connect(&agent);
    let (mut incoming, response) = peer.establish_call(&agent, "");
    let refresh = peer.receive_request("INVITE");
    let get_body = |message: &str| message.split_once("\r\n\r\n").unwrap().1.to_owned();
    assert_eq!(get_body(&refresh), get_body(&response));
    peer.run_transaction("INVITE", "", &peer.create_sdp("RTP/AVP 0"), 491);
    peer.send_response(&refresh, "200 OK", "", &peer.create_sdp("RTP/AVP 0"));
    let next_refresh =
        peer.receive_message(|message| message.starts_with("INVITE") && message != refresh);
    peer.send_response(&next_refresh, "481 Call Does Not Exist", "", "");
    wait_for_state(&mut incoming.call, clock, CallState::Ended(EndReason::SessionExpired));
}

#[test]
fn dials_only_numbers_with_an_allowed_prefix() {
    assert_eq!(start_agent(LOOPBACK_PEER).dial_number("41").err(), Some(DialError::NoPbx));
    assert_eq!(
        start_with_pbx("").0.dial_number("41").err(),
        Some(DialError::PrefixNotAllowed("41".into()))
    );
    let (agent, _pbx) = start_with_pbx("allowed_prefixes = ['4', '+31']");
    for number in ["900", "+41", "31"] {
        assert_eq!(
            agent.dial_number(number).err(),
            Some(DialError::PrefixNotAllowed(number.into()))
        );
    }
    for number in ["", "4@pbx", "4\r\nRoute: x", "4;a", "4 1", "4+1", &"4".repeat(33)] {
        assert_eq!(agent.dial_number(number).err(), Some(DialError::InvalidNumber(number.into())));
    }
}

#[test]
fn an_outgoing_call_connects_is_refused_or_is_cancelled() {
    let ((agent, pbx), clock) = (start_with_pbx("allowed_prefixes = ['4']"), Clock::new());
    let mut call = agent.dial_number("41#").unwrap();
    let first = pbx.receive_request("INVITE sip:41%23@");
    pbx.send_response(&first, "422 Session Interval Too Small", "Min-SE: 3600\r\n", "");
    let invite = pbx.receive_message(|message| message.contains("Session-Expires: 3600"));
    pbx.send_response(&invite, "200 OK", "", &pbx.create_sdp("RTP/AVP 8"));
    wait_for_state(&mut call, clock, CallState::Connected);
    assert_eq!(pbx.receive_frame(&mut call)[1] & 0x7f, 8);
    drop(call);
    pbx.send_response(&pbx.receive_request("BYE"), "200 OK", "", "");

    let mut call = agent.dial_number("42").unwrap();
    pbx.send_response(&pbx.receive_request("INVITE sip:42@"), "486 <b>Engaged</b>", "", "");
    wait_for_state(&mut call, clock, CallState::Ended(EndReason::Refused("486 Busy Here".into())));

    let call = agent.dial_number("43").unwrap();
    pbx.send_response(&pbx.receive_request("INVITE sip:43@"), "180 Ringing", "", "");
    drop(call);
    pbx.receive_request("CANCEL sip:43@");
    wait_until(|| agent.get_status().call_count == 0);
}

#[test]
fn registers_while_it_takes_calls() {
    let (agent, pbx) = start_with_pbx("register = true");
    let receive_register = |expiry: &str| {
        pbx.receive_message(|message| {
            message.starts_with("REGISTER") && get_header(message, "Expires") == expiry
        })
    };
    pbx.send_response(
        &receive_register("120"),
        "423 Interval Too Brief",
        "Min-Expires: 300\r\n",
        "",
    );
    wait_until(|| agent.get_status().pbx_problem.is_some_and(|problem| problem.contains("423")));
    pbx.send_response(&receive_register("300"), "200 OK", "", "");
    wait_until(|| agent.get_status().is_registered);
    agent.set_draining(true);
    pbx.send_response(&receive_register("0"), "200 OK", "", "");
    wait_until(|| !agent.get_status().is_registered);
    assert_eq!(agent.get_status().pbx_problem, None);
}

#[test]
fn reports_a_trunk_that_does_not_respond() {
    let (agent, pbx) = start_with_pbx("probe_interval_s = 1");
    wait_until(|| agent.get_status().pbx_problem.is_some());
    wait_until(|| {
        pbx.send_response(&pbx.receive_request("OPTIONS"), "403 Forbidden", "", "");
        agent.get_status().pbx_problem.is_none()
    });
}

#[test]
fn names_the_key_of_a_wrong_configuration() {
    let occupied = UdpSocket::bind("127.0.0.1:0").unwrap();
    let pbx = "[pbx]\naddress = '127.0.0.1:5060'\nusername = 'quay'";
    for (settings, expected) in [
        ("listen = '0.0.0.0:0'".into(), "public_address"),
        (format!("listen = '{}'", occupied.local_addr().unwrap()), "listen: cannot bind"),
        ("rtp_ports = [20000, 20100]".into(), "rtp_ports"),
        ("peers = [{ address = '127.0.0.1', username = 'pbx' }]".into(), "peers"),
        (format!("{pbx}\ntransport = 'tls'"), "pbx.ca_file"),
        (format!("{pbx}\nallowed_prefixes = ['']"), "pbx.allowed_prefixes"),
    ] {
        let error = SipAgent::start(toml::from_str(&settings).unwrap()).err().unwrap().to_string();
        assert!(error.starts_with(&format!("bridge.sip.{expected}")), "{error}");
    }
    assert!(toml::from_str::<SipConfig>("peers = [{ address = 'pbx' }]").is_err());
}

/// Only bytes that cannot form an address change, so that the agent sends to this peer alone.
#[test]
fn malformed_requests_do_not_affect_another_call() {
    let (agent, clock) = (start_agent(LOOPBACK_PEER), Clock::new());
    let [mut peer, mut faulty_peer] = [(); 2].map(|()| Peer::connect(&agent));
    let (mut incoming, _) = peer.establish_call(&agent, "");
    let fragments =
        ["\r\n", "\"", "<", ">", ";", "=", ",", " ", "\u{e9}", "\0", "%", "\\", "@", "[", "]", "?"];
    let offer = faulty_peer.create_sdp("RTP/AVP 0 101\na=rtpmap:101 telephone-event/8000");
    let headers = "Session-Expires: 90;refresher=uac\r\nAuthorization: Digest nc=1, qop=auth\r\n";
    let mut random = StdRng::seed_from_u64(1);
    for index in 0..3000 {
        faulty_peer.start_dialog();
        let method = ["INVITE", "INVITE", "OPTIONS", "BYE", "CANCEL", "ACK"][index % 6];
        let mut request = faulty_peer.format_request(method, headers, &offer).into_bytes();
        for _ in 0..random.random_range(1..4) {
            let position = random.random_range(0..request.len());
            if !request[position].is_ascii_digit() {
                request.splice(
                    position..=position,
                    fragments[random.random_range(0..fragments.len())].bytes(),
                );
            }
        }
        faulty_peer.socket.send_to(&request, agent.get_address()).unwrap();
        if index % 100 == 0 {
            let _ = TcpStream::connect(agent.get_address()).unwrap().write_all(&request);
        }
        if index % 10 == 0 {
            peer.run_transaction("OPTIONS", "", "", 200);
        }
        while agent.receive_call(Duration::ZERO).is_some() {}
    }
    wait_until(|| {
        agent.receive_call(Duration::ZERO).is_none() && agent.get_status().call_count == 1
    });
    wait_for_state(&mut incoming.call, clock, CallState::Connected);
    peer.run_transaction("BYE", "", "", 200);
}
