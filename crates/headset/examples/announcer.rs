//! Embeds the headset engine in another program: sends a one-second tone to the user's channel.
//!
//! `cargo run -p quayvox-headset --example announcer -- CREDENTIALS_FILE`
#![allow(clippy::disallowed_methods, reason = "this is an I/O shell")]

use std::io::ErrorKind;
use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use quayvox_headset::{Cue, Event, Headset, HeadsetConfig};
use quayvox_node::{Clock, Credentials, HeadsetStack};
use quayvox_protocol::machine::{DatagramEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;

const BLOCK_DURATION: Duration = Duration::from_millis(5);
const BLOCK_SAMPLE_COUNT: usize = 240;

/// The shell: it owns the socket and the clock, which the engine never touches.
pub struct Client {
    pub stack: HeadsetStack<Headset>,
    socket: UdpSocket,
    clock: Clock,
    block_time: LocalTime,
}

impl Client {
    /// Returns once the engine is attached to its relays.
    pub fn connect(credentials_path: &Path) -> Result<Self> {
        let credentials = Credentials::load(credentials_path)?;
        let Identity::Headset { user, headset } = credentials.parse_identity()? else {
            bail!("{} holds a server's credentials, not a headset's", credentials_path.display());
        };
        let clock = Clock::new();
        let config = HeadsetConfig::new(user, headset, credentials.site, credentials.topology);
        let engine = Headset::new(config, rand::random(), clock.now());
        let mut client = Self {
            stack: HeadsetStack::new(engine, &credentials.tls, clock.now())?,
            socket: UdpSocket::bind("0.0.0.0:0")?,
            clock,
            block_time: clock.now(),
        };
        client.socket.set_nonblocking(true)?;
        while !client.stack.engine.is_ready() {
            client.exchange_block(&[0.0; BLOCK_SAMPLE_COUNT])?;
            while let Some(event) = client.stack.engine.poll_event() {
                if let Event::Cue(Cue::LinkLost) = event {
                    bail!("no relay answered; check that the cluster is running");
                }
            }
        }
        Ok(client)
    }

    pub fn press_talk(&mut self) -> Result<()> {
        self.stack.engine.press_talk(self.clock.now())?;
        Ok(())
    }

    /// Serves the network for one block, then takes `microphone` and returns the earpiece's block.
    pub fn exchange_block(
        &mut self,
        microphone: &[f32; BLOCK_SAMPLE_COUNT],
    ) -> Result<[f32; BLOCK_SAMPLE_COUNT]> {
        self.block_time += BLOCK_DURATION;
        self.serve_network()?;
        while self.clock.now() < self.block_time {
            // A real client waits on the socket until `poll_timeout` instead.
            std::thread::sleep(Duration::from_micros(250));
            self.serve_network()?;
        }
        let mut earpiece = [0.0; BLOCK_SAMPLE_COUNT];
        self.stack.engine.capture(self.block_time, microphone);
        self.stack.engine.render(self.block_time, &mut earpiece);
        Ok(earpiece)
    }

    fn serve_network(&mut self) -> Result<()> {
        let mut buffer = [0; 1500];
        loop {
            match self.socket.recv_from(&mut buffer) {
                Ok((length, source)) => {
                    self.stack.handle_datagram(self.clock.now(), source, &mut buffer[..length])
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            }
        }
        self.stack.handle_timeout(self.clock.now());
        while let Some(transmit) = self.stack.poll_transmit(self.clock.now(), &mut buffer) {
            // A failed send is a lost datagram, which the engine repairs.
            let _ = self.socket.send_to(&buffer[..transmit.length], transmit.destination);
        }
        Ok(())
    }
}

pub fn announce_tone(credentials_path: &Path) -> Result<()> {
    let mut client = Client::connect(credentials_path)?;
    let tone = std::array::from_fn(|index| {
        0.3 * (index as f32 * 400.0 / 48_000.0 * std::f32::consts::TAU).sin()
    });
    client.press_talk()?;
    for _ in 0..200 {
        client.exchange_block(&tone)?;
    }
    client.stack.engine.release_talk(client.clock.now());
    // Leaves time to send and repair the last frame.
    for _ in 0..20 {
        client.exchange_block(&[0.0; BLOCK_SAMPLE_COUNT])?;
    }
    Ok(())
}

#[cfg(not(test))]
fn main() -> Result<()> {
    let Some(path) = std::env::args_os().nth(1) else { bail!("usage: announcer CREDENTIALS_FILE") };
    announce_tone(path.as_ref())
}
