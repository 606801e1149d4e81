//! The headset that the console runs in a Worker. `tools/build-wasm.sh` builds it.
//!
//! Each `now_ms` is the Worker's `performance.now()`. A relay is named by its address, as text.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quayvox_client_core::{ClientSettings, HostedClient};
use quayvox_headset::StoredState;
use quayvox_routing::{SiteId, Topology};
use quayvox_transport::Credentials;
use quayvox_transport::pki::{SigningRequest, TlsCredentials};
use quayvox_transport::quic::tunnel::TunnelCodec;
use wasm_bindgen::prelude::*;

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

/// A private key, which never leaves the module's memory.
#[wasm_bindgen]
pub struct DeviceKey(SigningRequest);

#[wasm_bindgen]
impl DeviceKey {
    #[wasm_bindgen(constructor)]
    pub fn generate() -> CallResult<Self> {
        Ok(Self(SigningRequest::generate()?))
    }

    #[wasm_bindgen(js_name = getCertificateRequest)]
    pub fn get_certificate_request(&self) -> String {
        self.0.request.clone()
    }

    /// `grant_json` is the answer of `POST /v1/voice`.
    fn build_credentials(&self, grant_json: &str) -> CallResult<Credentials> {
        #[derive(serde::Deserialize)]
        struct Grant {
            user_name: String,
            site: SiteId,
            topology: Arc<Topology>,
            ca_certificate: String,
            certificate: String,
        }
        let Grant { user_name, site, topology, ca_certificate, certificate } =
            serde_json::from_str(grant_json)?;
        let private_key = self.0.private_key.clone();
        let tls = TlsCredentials { ca_certificate, certificate, private_key };
        Ok(Credentials::new(&user_name, site, topology, tls))
    }
}

#[wasm_bindgen]
pub struct BrowserHeadset {
    client: HostedClient,
    host: Host,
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
        let mut settings = ClientSettings::from_credentials(key.build_credentials(grant_json)?)?;
        settings.engine.min_deadline = DEADLINE;
        match state.map(|bytes| StoredState::decode(&bytes)) {
            Some(Ok(state)) => settings.host_state = state,
            Some(Err(_)) => settings.host_state.mark_outdated(),
            None => {}
        }
        let client = HostedClient::start(settings, convert_to_micros(now_ms))?;
        Ok(Self { client, host, codecs: HashMap::new() })
    }

    /// Adopts the certificates and relays of a later grant to the same headset.
    #[wasm_bindgen(js_name = updateGrant)]
    pub fn update_grant(&mut self, now_ms: f64, key: &DeviceKey, grant_json: &str) -> CallResult {
        let credentials = key.build_credentials(grant_json)?;
        self.call_client(now_ms, |client| {
            client.core.stack.engine.update_topology(client.now, credentials.topology);
            Ok(client.core.stack.transport.set_credentials(&credentials.tls)?)
        })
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
        Ok(result?)
    }
}

/// Replaces libopus's assertion handler, whose `fprintf` would import WASI functions.
#[cfg(target_family = "wasm")]
#[unsafe(no_mangle)]
extern "C" fn celt_fatal(_message: *const u8, _file: *const u8, line: i32) -> ! {
    panic!("an assertion of libopus failed at line {line}")
}
