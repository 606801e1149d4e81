//! A scripted SIP peer on loopback, and the agent that it talks to.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use quayvox_node::Clock;
use quayvox_telephony::sip::{Call, CallState, IncomingCall, SipAgent};

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const LOOPBACK_PEER: &str = "peers = [{ address = '127.0.0.1' }]";

pub fn start_agent(settings: &str) -> SipAgent {
    SipAgent::start(toml::from_str(&format!("listen = '127.0.0.1:0'\n{settings}")).unwrap())
        .unwrap()
}

pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub fn wait_for_state(call: &mut Call, clock: Clock, expected: CallState) {
    wait_until(|| {
        call.receive_packets(clock.now());
        let state = call.get_state();
        assert!(*state == expected || !matches!(state, CallState::Ended(_)), "{state:?}");
        *state == expected
    });
}

/// `media` is the text after the port of the `m=audio` line, with `\n` between lines.
pub fn create_sdp(port: u16, media: &str) -> String {
    format!(
        "v=0\no=- 1 1 IN IP4 127.0.0.1\ns=-\nc=IN IP4 127.0.0.1\nt=0 0\nm=audio {port} {media}\n"
    )
    .replace('\n', "\r\n")
}

pub fn get_header<'a>(message: &'a str, name: &str) -> &'a str {
    let value = message.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    value.unwrap_or_else(|| panic!("no {name} in {message}"))
}

/// Holds one dialog at a time.
pub struct Peer {
    pub socket: UdpSocket,
    pub rtp: UdpSocket,
    pub agent_address: SocketAddr,
    pub display_name: &'static str,
    pub to: String,
    call_id: u64,
    sequence: u32,
}

impl Peer {
    pub fn bind(host: &str) -> Self {
        let [socket, rtp] = [(); 2].map(|()| {
            let socket = UdpSocket::bind((host, 0)).unwrap();
            socket.set_read_timeout(Some(TIMEOUT)).unwrap();
            socket
        });
        let (agent_address, to) = (socket.local_addr().unwrap(), String::new());
        let mut peer =
            Self { socket, rtp, agent_address, display_name: "Gate", to, call_id: 0, sequence: 0 };
        peer.start_dialog();
        peer
    }

    pub fn connect(agent: &SipAgent) -> Self {
        Self { agent_address: agent.get_address(), ..Self::bind("127.0.0.1") }
    }

    pub fn start_dialog(&mut self) {
        (self.call_id, self.to) = (rand::random(), "<sip:700@127.0.0.1>".into());
    }

    pub fn create_sdp(&self, media: &str) -> String {
        create_sdp(self.rtp.local_addr().unwrap().port(), media)
    }

    /// `headers` has a `\r\n` after each.
    pub fn format_request(&mut self, method: &str, headers: &str, body: &str) -> String {
        self.sequence += u32::from(!["ACK", "CANCEL"].contains(&method));
        let Self { call_id, sequence, to, display_name, agent_address, .. } = &*self;
        let address = self.socket.local_addr().unwrap();
        format!(
            "{method} sip:700@{agent_address} SIP/2.0\r\n\
             Via: SIP/2.0/UDP {address};branch=z9hG4bK{call_id}-{sequence};rport\r\n\
             From: {display_name} <sip:%2B4021@127.0.0.1>;tag=1\r\nTo: {to}\r\nCall-ID: {call_id}\r\n\
             CSeq: {sequence} {method}\r\nContact: {display_name} <sip:{address}>\r\n{headers}\
             Content-Length: {}\r\n\r\n{body}",
            body.len()
        )
    }

    pub fn send_request(&mut self, method: &str, headers: &str, body: &str) {
        let request = self.format_request(method, headers, body);
        self.socket.send_to(request.as_bytes(), self.agent_address).unwrap();
    }

    pub fn receive_message(&self, is_expected: impl Fn(&str) -> bool) -> String {
        loop {
            let mut buffer = [0; 4096];
            let length = self.socket.recv(&mut buffer).unwrap();
            let message = String::from_utf8_lossy(&buffer[..length]);
            if is_expected(&message) {
                return message.into();
            }
        }
    }

    pub fn receive_request(&self, method: &str) -> String {
        self.receive_message(|message| message.starts_with(method))
    }

    /// Returns the final response to the latest request, which must have `status`.
    pub fn receive_response(&mut self, method: &str, status: u16) -> String {
        let response = self.receive_message(|message| {
            message.starts_with("SIP/2.0 ")
                && !message.starts_with("SIP/2.0 1")
                && message.contains(&format!("Call-ID: {}\r", self.call_id))
                && message.contains(&format!("CSeq: {} {method}\r", self.sequence))
        });
        assert!(response.starts_with(&format!("SIP/2.0 {status}")), "{response}");
        if status == 200 && method == "INVITE" {
            self.to = get_header(&response, "To").into();
        }
        response
    }

    /// Sends a request and, for an INVITE, the ACK of its response.
    pub fn run_transaction(
        &mut self,
        method: &str,
        headers: &str,
        body: &str,
        status: u16,
    ) -> String {
        self.send_request(method, headers, body);
        let response = self.receive_response(method, status);
        if method == "INVITE" {
            self.send_request("ACK", "", "");
        }
        response
    }

    pub fn send_response(&self, request: &str, status: &str, headers: &str, body: &str) {
        let [via, from, to, call_id, sequence] =
            ["Via", "From", "To", "Call-ID", "CSeq"].map(|name| get_header(request, name));
        let tag = if to.contains(";tag=") { "" } else { ";tag=2" };
        let response = format!(
            "SIP/2.0 {status}\r\nVia: {via}\r\nFrom: {from}\r\nTo: {to}{tag}\r\nCall-ID: {call_id}\r\n\
             CSeq: {sequence}\r\nContact: <sip:{}>\r\n{headers}Content-Length: {}\r\n\r\n{body}",
            self.socket.local_addr().unwrap(),
            body.len()
        );
        self.socket.send_to(response.as_bytes(), self.agent_address).unwrap();
    }

    /// Calls with PCMU. Returns the answered call, and the 200 response.
    pub fn establish_call(&mut self, agent: &SipAgent, headers: &str) -> (IncomingCall, String) {
        self.start_dialog();
        self.send_request("INVITE", headers, &self.create_sdp("RTP/AVP 0"));
        let incoming = agent.receive_call(TIMEOUT).unwrap();
        incoming.call.answer();
        let response = self.receive_response("INVITE", 200);
        self.send_request("ACK", "", "");
        (incoming, response)
    }

    /// Returns the RTP packet that `call` sends for a frame of silence.
    pub fn receive_frame(&self, call: &mut Call) -> Vec<u8> {
        call.write_samples(&[0.0; 960]);
        let mut buffer = [0; 1500];
        let length = self.rtp.recv(&mut buffer).unwrap();
        buffer[..length].into()
    }
}
