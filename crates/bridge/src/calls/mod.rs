//! Connects telephone calls to the headsets of their lines. See `journal/telephone-calls.md`.
//!
//! One thread sets up calls, and hands each to an audio thread.

mod audio_thread;
mod bridged_call;
mod talk_key;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use audio_thread::AudioThreads;
use bridged_call::BridgedCall;
use quayvox_node::config::BridgeSection;
use quayvox_telephony::sip::{IncomingCall, Rejection, SipAgent, SipConfig};

use crate::lines::{Caller, Dial, Lines, OpenError};

/// The longest wait until a number is dialled, or a drain takes effect.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns `None` without a `bridge.sip` section. The thread ends its calls and exits once
/// `shutdown` is set.
pub fn spawn_telephony(
    section: &BridgeSection,
    lines: Arc<Lines>,
    shutdown: Arc<AtomicBool>,
) -> anyhow::Result<Option<JoinHandle<()>>> {
    let Some(table) = &section.sip else { return Ok(None) };
    let mut config: SipConfig = table.clone().try_into().context("bridge.sip is invalid")?;
    config.resolve_paths(&section.base_directory);
    let mut threads = AudioThreads::start(lines.get_clock(), config.max_calls)?;
    lines.set_allowed_prefixes(
        config.pbx.iter().flat_map(|pbx| pbx.allowed_prefixes.clone()).collect(),
    );
    let agent = SipAgent::start(config)?;
    tracing::info!(address = %agent.get_address(), "listening for SIP");
    let serve_calls = move || {
        while !shutdown.load(Ordering::Relaxed) {
            agent.set_draining(lines.is_draining());
            lines.set_trunk_problem(agent.get_status().pbx_problem);
            let incoming = agent.receive_call(POLL_INTERVAL);
            let incoming = incoming.and_then(|incoming| open_call(&lines, incoming));
            let outgoing = std::iter::from_fn(|| lines.poll_dial());
            for call in
                incoming.into_iter().chain(outgoing.filter_map(|dial| dial_number(&agent, dial)))
            {
                threads.add_call(call);
            }
        }
        // The agent must outlive the calls, to send their BYE requests.
        drop(threads);
        drop(agent);
    };
    Ok(Some(std::thread::Builder::new().name("calls".into()).spawn(serve_calls)?))
}

fn open_call(lines: &Arc<Lines>, incoming: IncomingCall) -> Option<BridgedCall> {
    let IncomingCall { extension, caller, call } = incoming;
    match lines.open_call(&extension, Caller { number: caller.number, name: caller.name }) {
        Ok(headset) => Some(BridgedCall::new(call, headset)),
        Err(error) => {
            tracing::info!(extension, %error, "call refused");
            call.reject(match error {
                OpenError::UnknownExtension => Rejection::UnknownExtension,
                OpenError::Busy => Rejection::Busy,
                OpenError::Unavailable(_) => Rejection::Unavailable,
            });
            None
        }
    }
}

fn dial_number(agent: &SipAgent, Dial { number, headset }: Dial) -> Option<BridgedCall> {
    let result = match headset.is_emergency() {
        true => agent.dial_emergency_number(&number),
        false => agent.dial_number(&number),
    };
    match result {
        Ok(call) => Some(BridgedCall::new(call, headset)),
        Err(error) => {
            headset.close(&error.to_string());
            None
        }
    }
}
