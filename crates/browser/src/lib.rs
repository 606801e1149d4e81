//! The headset that the console and the worker's page run in a Worker. `tools/build-wasm.sh` builds it.
//!
//! Each `now_ms` is the Worker's `performance.now()`. A relay is named by its address, as text.

mod credentials;
mod renewal;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_client_core::{ClientSettings, HostedClient};
use quayvox_headset::StoredState;
use quayvox_protocol::renewal::CredentialsCheck;
use quayvox_transport::quic::tunnel::TunnelCodec;
use quayvox_transport::renewal::take_prompts;
use wasm_bindgen::prelude::*;

use crate::credentials::{DeviceKey, Grant};

/// A browser's audio stack alone takes about 70 ms.
const DEADLINE: Duration = Duration::from_millis(150);

#[wasm_bindgen]
extern "C" {
    /// Receives the outputs of a `BrowserHeadset`.
    pub type Host;

    #[wasm_bindgen(method, js_name = sendFragment)]
    fn send_fragment(this: &Host, relay: &str, fragment: Vec<u8>);

    #[wasm_bindgen(method, js_name = publishEvent)]
    fn publish_event(this: &Host, json: &str);

    /// The host answers with `finishStateWrite`.
    #[wasm_bindgen(method, js_name = writeState)]
    fn write_state(this: &Host, state: Vec<u8>);

    #[wasm_bindgen(method, js_name = writeEvacuationMessage)]
    fn write_evacuation_message(this: &Host, message: Vec<u8>);

    /// The grant has a new certificate or topology.
    #[wasm_bindgen(method, js_name = writeGrant)]
    fn write_grant(this: &Host, grant_json: &str);

    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn log_error(message: &str);
}

/// Becomes a JavaScript `Error` with the whole chain of causes.
pub struct CallError(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for CallError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl From<CallError> for JsValue {
    fn from(error: CallError) -> Self {
        JsError::new(&format!("{:#}", error.0)).into()
    }
}

type CallResult<T = ()> = Result<T, CallError>;

#[wasm_bindgen]
pub struct BrowserHeadset {
    client: HostedClient,
    host: Host,
    grant: Grant,
    /// The check that awaits its answer.
    check: Option<CredentialsCheck>,
    codecs: HashMap<SocketAddr, TunnelCodec>,
}

fn convert_to_micros(millis: f64) -> u64 {
    (millis * 1000.0) as u64
}

#[wasm_bindgen]
impl BrowserHeadset {
    /// `state` is the last argument of `Host.writeState`, if there was one.
    #[wasm_bindgen(constructor)]
    pub fn start(
        now_ms: f64,
        host: Host,
        key: &DeviceKey,
        grant_json: &str,
        state: Option<Vec<u8>>,
    ) -> CallResult<Self> {
        std::panic::set_hook(Box::new(|panic| log_error(&panic.to_string())));
        let grant: Grant = serde_json::from_str(grant_json)?;
        let mut settings = ClientSettings::from_credentials(grant.build_credentials(key))?;
        settings.engine.min_deadline = DEADLINE;
        settings.engine.profile = grant.profile;
        match state.map(|bytes| StoredState::decode(&bytes)) {
            Some(Ok(state)) => settings.host_state = state,
            Some(Err(_)) => settings.host_state.mark_outdated(),
            None => {}
        }
        let client = HostedClient::start(settings, convert_to_micros(now_ms))?;
        Ok(Self { client, host, grant, check: None, codecs: HashMap::new() })
    }

    /// Adopts the certificates and relays of a later grant to the same headset.
    #[wasm_bindgen(js_name = updateGrant)]
    pub fn update_grant(&mut self, now_ms: f64, key: &DeviceKey, grant_json: &str) -> CallResult {
        self.grant = serde_json::from_str(grant_json)?;
        let credentials = self.grant.build_credentials(key);
        self.call_client(now_ms, |client| {
            client.core.stack.engine.update_topology(client.now, credentials.topology);
            Ok(client.core.stack.transport.set_credentials(&credentials.tls)?)
        })
    }

    /// Takes the last argument of `Host.writeEvacuationMessage`, at the start.
    #[wasm_bindgen(js_name = restoreEvacuationMessage)]
    pub fn restore_evacuation_message(&mut self, message: &[u8]) {
        self.client.core.stack.engine.restore_evacuation_message(message);
    }

    #[wasm_bindgen(js_name = setLatencies)]
    pub fn set_latencies(&mut self, input_latency_ms: f64, output_latency_ms: f64) -> CallResult {
        let convert_latency = |millis: f64| convert_to_micros(millis.min(1000.0)) as u32;
        let [input, output] = [input_latency_ms, output_latency_ms].map(convert_latency);
        Ok(self.client.set_latencies(input, output)?)
    }

    #[wasm_bindgen(js_name = handleFragment)]
    pub fn handle_fragment(&mut self, now_ms: f64, relay: &str, fragment: &[u8]) -> CallResult {
        let source = relay.parse()?;
        let Some(datagram) = self.codecs.entry(source).or_default().decode_fragment(fragment)
        else {
            return Ok(());
        };
        self.call_client(now_ms, |client| {
            client.handle_datagram(source, &datagram);
            Ok(())
        })
    }

    #[wasm_bindgen(js_name = captureAudio)]
    pub fn capture_audio(&mut self, now_ms: f64, samples: &[f32]) -> CallResult {
        self.call_client(now_ms, |client| {
            client.capture_audio(samples);
            Ok(())
        })
    }

    #[wasm_bindgen(js_name = renderAudio)]
    pub fn render_audio(&mut self, now_ms: f64, samples: &mut [f32]) -> CallResult {
        self.call_client(now_ms, |client| {
            client.render_audio(samples);
            Ok(())
        })
    }

    /// Takes the text commands of every client. A reply is an event.
    #[wasm_bindgen(js_name = executeCommand)]
    pub fn execute_command(&mut self, now_ms: f64, command: &str) -> CallResult {
        self.call_client(now_ms, |client| client.execute_command(command.parse()?))
    }

    #[wasm_bindgen(js_name = finishStateWrite)]
    pub fn finish_state_write(&mut self, now_ms: f64, is_stored: bool) -> CallResult {
        self.call_client(now_ms, |client| {
            client.core.stack.engine.handle_state_write_result(client.now, is_stored);
            Ok(())
        })
    }

    /// Runs `call` at `now_ms`, then the due timers, and passes all output to the host.
    fn call_client(
        &mut self,
        now_ms: f64,
        call: impl FnOnce(&mut HostedClient) -> anyhow::Result<()>,
    ) -> CallResult {
        self.client.advance_time(convert_to_micros(now_ms))?;
        let result = call(&mut self.client);
        while let Some(datagram) = self.client.poll_datagram() {
            let codec = self.codecs.entry(datagram.destination).or_default();
            for fragment in codec.encode_datagram(&datagram.bytes[..datagram.length]) {
                self.host.send_fragment(&datagram.destination.to_string(), fragment);
            }
        }
        while let Some(event) = self.client.poll_event()? {
            self.host.publish_event(event.to_str()?);
        }
        if let Some(state) = self.client.core.stack.engine.poll_state_write() {
            self.host.write_state(state);
        }
        if let Some(message) = self.client.core.stack.engine.poll_message_write() {
            self.host.write_evacuation_message(message);
        }
        if take_prompts(&mut self.client.core.stack.transport) {
            self.host.publish_event(r#"{"event":"check_requested"}"#);
        }
        if self.client.core.get_topology().revision > self.grant.topology.revision {
            self.grant.topology = self.client.core.get_topology().clone();
            self.publish_grant()?;
        }
        Ok(result?)
    }

    fn publish_grant(&self) -> CallResult {
        self.host.write_grant(&serde_json::to_string(&self.grant)?);
        Ok(())
    }
}

/// Replaces libopus's assertion handler, whose `fprintf` would import WASI functions.
#[cfg(target_family = "wasm")]
#[unsafe(no_mangle)]
extern "C" fn celt_fatal(_message: *const u8, _file: *const u8, line: i32) -> ! {
    panic!("an assertion of libopus failed at line {line}")
}
