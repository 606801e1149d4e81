//! The C interface. `include/quayvox.h` documents each function.
//!
//! # Safety
//!
//! Each pointer must be null, or valid for its type and length during the call. A headset must come
//! from `quayvox_open_headset`, must not be closed, and must be in no other call.
#![allow(clippy::missing_safety_doc, reason = "all functions share the contract above")]

mod boundary;
#[cfg(feature = "enrolment")]
mod enrolment;
#[cfg(test)]
mod tests;
mod types;

use std::ffi::{c_char, c_int};
use std::slice;

use anyhow::{Context as _, Result, ensure};
use quayvox_audio::{EchoCanceller, Phrase};
use quayvox_client_core::command::TalkOption;
use quayvox_client_core::{ClientSettings, HostedClient as Handle, OutgoingDatagram};
use quayvox_headset::{AccessPoint, DeviceFaults, Position};
use quayvox_protocol::confinement::enable_confinement;

use boundary::{PANIC, check_not_null, get_last_error, guard_call, read_string};
use types::{ABI_VERSION, Address, Datagram, MAX_SAMPLE_COUNT, Options};

/// Runs `call` on `headset` at `now_us`, inside the panic boundary.
fn call_headset(
    headset: Option<&mut Handle>,
    now_us: u64,
    call: impl FnOnce(&mut Handle) -> Result<c_int>,
) -> c_int {
    guard_call(|| {
        let headset = headset.context("headset must not be NULL")?;
        headset.advance_time(now_us)?;
        call(headset)
    })
}

fn check_samples(samples: *const f32, sample_count: usize, max_count: usize) -> Result<()> {
    ensure!(
        sample_count <= max_count,
        "sample_count must be at most {max_count}, got {sample_count}"
    );
    check_not_null("samples", samples)
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_get_error() -> *const c_char {
    get_last_error()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_open_headset(
    options: *const Options,
    now_us: u64,
    headset: *mut *mut Handle,
) -> c_int {
    guard_call(|| {
        check_not_null("headset", headset)?;
        // SAFETY: the crate's contract.
        unsafe { headset.write(std::ptr::null_mut()) };
        check_not_null("options", options)?;
        // SAFETY: each version of the struct starts with this field.
        let version = unsafe { options.cast::<u32>().read() };
        ensure!(version == ABI_VERSION, "abi_version must be {ABI_VERSION}, got {version}");
        // SAFETY: the crate's contract.
        let options = unsafe { &*options };
        // SAFETY: the crate's contract.
        let read_option = |name, text| unsafe { read_string(name, text) };

        let path = read_option("credentials_path", options.credentials_path)?;
        let mut settings =
            ClientSettings::load(path.context("credentials_path must not be NULL")?.as_ref())?;
        if let Some(path) = read_option("state_path", options.state_path)? {
            settings.state_path = path.into();
        }
        if let Some(name) = read_option("site", options.site)? {
            settings.select_site("site", name)?;
        }
        if options.is_listen_only {
            settings.talk_mode = TalkOption::Off;
        }
        settings.channel = read_option("channel", options.channel)?.map(String::from);
        settings.engine.has_second_link = options.has_second_link;
        // A panic on one QUIC connection then closes only that connection.
        enable_confinement();
        let mut handle = Box::new(Handle::start(settings, now_us)?);
        handle.set_latencies(options.input_latency_us, options.output_latency_us)?;
        // SAFETY: the crate's contract.
        unsafe { headset.write(Box::into_raw(handle)) };
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_close_headset(headset: Option<Box<Handle>>) {
    guard_call(|| {
        if let Some(mut headset) = headset {
            headset.flush_commands();
            headset.core.flush_writes(headset.now);
        }
        Ok(0)
    });
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_handle_datagram(
    headset: Option<&mut Handle>,
    now_us: u64,
    source: Option<&Address>,
    bytes: *const u8,
    length: usize,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        let source = *source.context("source must not be NULL")?;
        check_not_null("bytes", bytes)?;
        ensure!(length <= u16::MAX.into(), "length must be at most {}, got {length}", u16::MAX);
        // SAFETY: the crate's contract.
        headset.handle_datagram(source.into(), unsafe { slice::from_raw_parts(bytes, length) });
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_poll_datagram(
    headset: Option<&mut Handle>,
    now_us: u64,
    datagram: *mut Datagram,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        check_not_null("datagram", datagram)?;
        let Some(next) = headset.poll_datagram() else { return Ok(0) };
        let OutgoingDatagram { destination, uses_link, is_best_effort, length, bytes } = next;
        let next =
            Datagram { destination: destination.into(), uses_link, is_best_effort, length, bytes };
        // SAFETY: the crate's contract.
        unsafe { datagram.write(next) };
        Ok(1)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_get_deadline(
    headset: Option<&mut Handle>,
    deadline_us: *mut u64,
) -> c_int {
    call_headset(headset, 0, |headset| {
        check_not_null("deadline_us", deadline_us)?;
        // SAFETY: the crate's contract.
        unsafe { deadline_us.write(headset.get_deadline_micros()) };
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_capture_audio(
    headset: Option<&mut Handle>,
    now_us: u64,
    samples: *const f32,
    sample_count: usize,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        check_samples(samples, sample_count, MAX_SAMPLE_COUNT)?;
        // SAFETY: the crate's contract.
        headset.capture_audio(unsafe { slice::from_raw_parts(samples, sample_count) });
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_render_audio(
    headset: Option<&mut Handle>,
    now_us: u64,
    samples: *mut f32,
    sample_count: usize,
) -> c_int {
    guard_call(|| {
        check_samples(samples, sample_count, MAX_SAMPLE_COUNT)?;
        // SAFETY: the crate's contract. The caller's buffer may be uninitialized.
        let samples = unsafe {
            samples.write_bytes(0, sample_count);
            slice::from_raw_parts_mut(samples, sample_count)
        };
        let result = call_headset(headset, now_us, |headset| {
            headset.render_audio(samples);
            Ok(0)
        });
        if result == PANIC {
            samples.fill(0.0);
        }
        Ok(result)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_execute_command(
    headset: Option<&mut Handle>,
    now_us: u64,
    command: *const c_char,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        // SAFETY: the crate's contract.
        let command = unsafe { read_string("command", command) }?;
        headset.execute_command(command.context("command must not be NULL")?.parse()?)?;
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_poll_event(
    headset: Option<&mut Handle>,
    json: *mut *const c_char,
) -> c_int {
    call_headset(headset, 0, |headset| {
        check_not_null("json", json)?;
        let Some(event) = headset.poll_event()? else { return Ok(0) };
        // SAFETY: the crate's contract.
        unsafe { json.write(event.as_ptr()) };
        Ok(1)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_set_device_faults(
    headset: Option<&mut Handle>,
    now_us: u64,
    is_microphone_lost: bool,
    is_earpiece_lost: bool,
    is_talk_control_lost: bool,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        headset.reported_faults =
            DeviceFaults { is_microphone_lost, is_earpiece_lost, is_talk_control_lost };
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_handle_address_change(
    headset: Option<&mut Handle>,
    now_us: u64,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        headset.core.handle_address_change(headset.now);
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_set_radio_state(
    headset: Option<&mut Handle>,
    now_us: u64,
    has_power_save: bool,
    bssid: u64,
    signal_dbm: i32,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        ensure!(bssid < 1 << 48, "bssid must fit in 48 bits, got {bssid:#x}");
        let (engine, signal_dbm) =
            (&mut headset.core.stack.engine, (signal_dbm != 0).then_some(signal_dbm));
        engine.set_power_save(headset.now, has_power_save);
        engine.set_access_point((bssid != 0).then_some(AccessPoint { bssid, signal_dbm }));
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_enable_echo_cancellation(headset: Option<&mut Handle>) -> c_int {
    call_headset(headset, 0, |headset| {
        headset.core.stack.engine.set_echo_filter(Box::<EchoCanceller>::default());
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn quayvox_set_position(
    headset: Option<&mut Handle>,
    now_us: u64,
    latitude: f64,
    longitude: f64,
    accuracy_m: f64,
) -> c_int {
    call_headset(headset, now_us, |headset| {
        let position =
            Position::from_degrees(latitude, longitude, (accuracy_m != 0.0).then_some(accuracy_m))?;
        headset.core.stack.engine.set_position(headset.now, position);
        Ok(0)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_supply_announcement(
    headset: Option<&mut Handle>,
    id: u32,
    samples: *const f32,
    sample_count: usize,
) -> c_int {
    call_headset(headset, 0, |headset| {
        check_samples(samples, sample_count, Phrase::MAX_SAMPLE_COUNT)?;
        // SAFETY: the crate's contract.
        let samples = unsafe { slice::from_raw_parts(samples, sample_count) };
        headset.core.supply_phrase(id, Phrase::new(samples));
        Ok(0)
    })
}
