//! A headset from start to power-off, apart from its sockets, clock and sound devices.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, bail};
use quayvox_headset::{Event, Headset, HeadsetConfig, StoredState, TalkMode};
use quayvox_protocol::machine::Timed;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_transport::renewal::ControlApi;
use quayvox_transport::{Credentials, HeadsetStack, Renewal};

use crate::command::TalkOption;
use crate::controls::Controls;
use crate::notice::Notice;
use crate::state_file::StateFile;

/// After its first view, the headset waits this long for a standby relay before it counts as ready.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ClientSettings {
    /// With `None`, the client uses no file or thread, and the host renews the credentials.
    credentials_path: Option<PathBuf>,
    credentials: Credentials,
    pub state_path: PathBuf,
    /// Replaces the file at `state_path` in a client with no credentials file. The host then stores
    /// each result of `Headset::poll_state_write`.
    pub host_state: StoredState,
    /// Its `talk_mode` is ignored.
    pub engine: HeadsetConfig,
    pub talk_mode: TalkOption,
    /// The channel to talk on, in place of the stored selection.
    pub channel: Option<String>,
    /// With `None`, renewal and the discovery of new relays use only relays.
    pub control_api: Option<&'static dyn ControlApi>,
}

impl ClientSettings {
    /// Reads a headset's credentials file, and returns the default settings.
    pub fn load(credentials_path: &Path) -> anyhow::Result<Self> {
        let credentials = Credentials::load(credentials_path)?;
        let Ok(settings) = Self::from_credentials(credentials) else {
            bail!(
                "{} holds a node's credentials; create a headset's with `quayvox headset enrol`",
                credentials_path.display()
            );
        };
        Ok(Self {
            credentials_path: Some(credentials_path.into()),
            state_path: credentials_path.with_added_extension("state"),
            ..settings
        })
    }

    /// Returns the default settings of a client that has no files.
    pub fn from_credentials(credentials: Credentials) -> anyhow::Result<Self> {
        let Identity::Headset { user, headset } = credentials.parse_identity()? else {
            bail!("credentials must belong to a headset, got those of {}", credentials.name);
        };
        Ok(Self {
            credentials_path: None,
            state_path: PathBuf::new(),
            host_state: StoredState::default(),
            engine: HeadsetConfig::new(
                user,
                headset,
                credentials.site,
                credentials.topology.clone(),
            ),
            credentials,
            talk_mode: TalkOption::Ptt,
            channel: None,
            control_api: None,
        })
    }

    /// Sets the site whose relays are tried first. An error names the setting as `option_name`.
    pub fn select_site(&mut self, option_name: &str, name: &str) -> anyhow::Result<()> {
        let topology = &self.engine.topology;
        self.engine.site = topology.find_site(name).map(|site| site.id).with_context(|| {
            let names: Vec<_> = topology.sites.values().map(|site| &*site.name).collect();
            format!("{option_name} must be one of {names:?}, got {name:?}")
        })?;
        Ok(())
    }
}

/// Background threads write its files, so only `flush_writes` blocks.
pub struct ClientCore {
    pub stack: HeadsetStack<Headset>,
    pub controls: Controls,
    renewal: Option<Renewal>,
    state_file: Option<StateFile>,
    has_been_ready: bool,
    ready_deadline: Option<LocalTime>,
}

impl ClientCore {
    /// Another thread calls `wake_shell` when `exchange_writes` has a result to process.
    pub fn start(
        settings: ClientSettings,
        now: LocalTime,
        wake_shell: impl Fn() + Send + 'static,
    ) -> anyhow::Result<Self> {
        let ClientSettings { credentials, mut engine, talk_mode, channel, .. } = settings;
        engine.talk_mode = talk_mode.into();
        let has_files = settings.credentials_path.is_some();
        let (state_file, state) =
            has_files.then(|| StateFile::open(settings.state_path, wake_shell)).unzip();
        let state = state.unwrap_or(settings.host_state);
        let mut engine = Headset::with_state(engine, Some(state), rand::random(), now);
        state_file.iter().for_each(|file| file.restore_message(&mut engine));
        // A browser stores no receipts.
        if cfg!(not(target_family = "wasm")) {
            let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
            engine.set_wall_clock(now, unix_time.as_millis() as i64);
        }
        if channel.is_some() {
            engine.suspend_selection();
        }
        Ok(Self {
            stack: HeadsetStack::new(engine, &credentials.tls, now)?,
            controls: Controls::new(&credentials, channel),
            renewal: (settings.credentials_path)
                .map(|path| Renewal::spawn(path, credentials, None, settings.control_api))
                .transpose()?,
            state_file,
            has_been_ready: false,
            ready_deadline: None,
        })
    }

    /// Has no effect before the time of `stack.poll_timeout`.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        if self.stack.poll_timeout().is_none_or(|deadline| deadline > now) {
            return;
        }
        self.stack.handle_timeout(now);
        let HeadsetStack { engine, transport, .. } = &mut self.stack;
        let Some(renewal) = &mut self.renewal else { return };
        renewal.synchronize(now, &self.controls.directory.topology, transport);
        if let Some(topology) = renewal.discover_topology(now, engine.is_link_up(now), transport) {
            engine.update_topology(now, topology);
        }
    }

    /// Returns the newest sites and nodes. A host with no credentials file stores them.
    pub fn get_topology(&self) -> &std::sync::Arc<quayvox_routing::Topology> {
        &self.controls.directory.topology
    }

    pub fn handle_address_change(&mut self, now: LocalTime) {
        self.stack.engine.handle_address_change(now);
        self.stack.transport.handle_address_change(now);
    }

    /// Finishes and starts writes of the state file. Call it after each input.
    pub fn exchange_writes(&mut self, now: LocalTime) {
        if let Some(file) = &mut self.state_file {
            file.exchange_writes(now, &mut self.stack.engine);
        }
    }

    /// Passes each new notice to `publish_notice`. Call it after each input.
    pub fn drain_notices(&mut self, now: LocalTime, mut publish_notice: impl FnMut(Notice)) {
        if let Some(file) = &mut self.state_file {
            file.notices.drain(..).for_each(&mut publish_notice);
        }
        let (engine, mut has_new_view) = (&mut self.stack.engine, false);
        let mut has_new_wearer = self.ready_deadline.is_none();
        if engine.take_selection_reset() {
            self.controls.pending_channel = self.controls.initial_channel.clone();
            has_new_wearer = true;
        }
        while let Some(event) = engine.poll_event() {
            has_new_view |= matches!(event, Event::ViewApplied(_) | Event::HolderChanged { .. });
            has_new_wearer |= matches!(event, Event::HolderChanged { .. });
            let is_overridden = matches!(event, Event::TalkChannelChanged { channel: None })
                && self.controls.pending_channel.is_some();
            if !is_overridden
                && let Some(notice) = self.controls.directory.convert_event(event, engine)
            {
                self.controls.announcer.observe_notice(now, &notice, engine);
                publish_notice(notice);
            }
        }
        if has_new_view {
            self.ready_deadline.get_or_insert(now + STANDBY_TIMEOUT);
            if let Err(error) = self.controls.select_pending_channel(engine, has_new_wearer) {
                publish_notice(Notice::from_error(error));
            }
            return self.drain_notices(now, publish_notice);
        }
        let Controls { announcer, directory, .. } = &mut self.controls;
        announcer.flush_updates(now, engine, directory, &mut publish_notice);
        if !self.has_been_ready
            && (engine.is_ready() || self.ready_deadline.is_some_and(|deadline| deadline <= now))
        {
            self.has_been_ready = true;
            publish_notice(Notice::Ready);
        }
    }

    /// Takes the audio of `Notice::Announcement` number `id`.
    pub fn supply_phrase(&mut self, id: u32, phrase: quayvox_audio::Phrase) {
        self.controls.announcer.supply_audio(&mut self.stack.engine, id, phrase);
    }

    /// Announces a planned exit. Keep running until `Headset::is_power_off_complete`.
    pub fn start_power_off(&mut self, now: LocalTime) {
        self.stack.engine.start_power_off(now);
        self.stack.engine.set_talk_mode(now, TalkMode::Off);
    }

    /// Waits until the state is stored, for at most 2 s.
    pub fn flush_writes(&mut self, now: LocalTime) {
        if let Some(file) = &mut self.state_file {
            file.flush_writes(now, &mut self.stack.engine);
        }
    }
}
