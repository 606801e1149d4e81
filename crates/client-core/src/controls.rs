//! Executes the user's commands on the engine.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use quayvox_headset::{Headset, Status, TalkError, Volume};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{
    ChannelId, ChannelSlice, UserId, View, fold_name, fold_number, fold_reference, qualify_name,
};
use quayvox_transport::Credentials;

use crate::announcements::Announcer;
use crate::command::Command;

/// Alerts that arrive within this time, as after a start, rank by their age and not by their arrival.
const ALERT_BATCH_DURATION: std::time::Duration = std::time::Duration::from_secs(1);
use crate::notice::{
    ChannelStatus, ClientStatus, DeviceStatus, Directory, Notice, OwnEmergency, TalkerFigures,
    convert_to_millis, is_recorded,
};

/// The user's settings that the engine does not hold.
pub struct Controls {
    pub announcer: Announcer,
    pub(crate) directory: Directory,
    /// `ClientSettings::channel` until it is selected. No other channel is selected
    /// meanwhile, so that no speech goes there.
    pub(crate) pending_channel: Option<String>,
    /// `ClientSettings::channel`, which applies to each holder of a pooled device.
    pub(crate) initial_channel: Option<String>,
    user_name: Arc<str>,
}

impl Controls {
    pub(crate) fn new(credentials: &Credentials, channel: Option<String>) -> Self {
        Self {
            announcer: Announcer::default(),
            directory: Directory::new(credentials.topology.clone()),
            pending_channel: channel.clone(),
            initial_channel: channel,
            user_name: credentials.name.as_str().into(),
        }
    }

    /// Returns the reply for a command that applies much later. A later failure is an `error` event.
    pub fn check_command(command: &Command, engine: &Headset) -> Notice {
        Self::validate_command(command, engine).map_or_else(Notice::from_error, |()| Notice::Done)
    }

    pub(crate) fn validate_command(command: &Command, engine: &Headset) -> anyhow::Result<()> {
        match command {
            Command::SelectChannel(name) => find_channel(engine, name).map(drop),
            Command::PressTalk => match get_view(engine) {
                _ if engine.is_signed_out() => Err(TalkError::SignedOut),
                Ok(view) if view.user.muted => Err(TalkError::Muted),
                result => result.map(drop),
            }
            .context("cannot talk"),
            _ => Ok(()),
        }
    }

    /// Returns `Done` or `Status`.
    pub fn execute_command(
        &mut self,
        engine: &mut Headset,
        now: LocalTime,
        command: Command,
        devices: DeviceStatus,
    ) -> anyhow::Result<Notice> {
        match command {
            Command::PressTalk => match engine.press_talk(now) {
                Ok(_) | Err(TalkError::CallPending) => {}
                Err(error) => return Err(error).context("cannot talk"),
            },
            Command::ReleaseTalk => engine.release_talk(now),
            Command::SelectChannel(name) => {
                self.select_channel(engine, find_channel(engine, &name)?)?
            }
            Command::SelectNextChannel => self.select_next_channel(engine, now)?,
            Command::SetTalkMode(mode) => engine.set_talk_mode(now, mode.into()),
            Command::SetVolume(name, percent) => {
                let channel = name.map(|name| find_heard_channel(engine, &name)).transpose()?;
                engine.set_volume(channel, percent);
            }
            Command::ChangeVolume(step) => engine.set_volume(
                None,
                engine.get_volume().get_percent(None).saturating_add_signed(step),
            ),
            Command::RaiseEmergency => engine.raise_emergency(now),
            Command::AcknowledgeAlarms => engine.acknowledge_alarms(),
            Command::AcknowledgeEmergency(user) => {
                self.acknowledge_emergency(engine, now, user.as_deref())?
            }
            Command::AnswerEmergency(user) => {
                self.answer_emergency(engine, now, user.as_deref())?
            }
            Command::Evacuation(command) => command.execute(engine, now, &self.directory)?,
            Command::Call(user) => engine.call_user(now, &user).context("cannot call")?,
            Command::CallDispatch => engine.call_dispatch(now).context("cannot call")?,
            Command::Answer
                if engine.has_idle_call() && self.answer_emergency(engine, now, None).is_ok() => {}
            Command::Answer if engine.answer_call(now).is_ok() => {}
            Command::Answer => {
                self.answer_emergency(engine, now, None).context("there is no call")?
            }
            Command::SignIn(badge) => engine.sign_in(now, &badge).context("cannot sign in")?,
            Command::SignOut => engine.sign_out(now).context("cannot sign out")?,
            Command::SetBatteryLevel(percent) => engine.set_battery_percent(Some(percent)),
            Command::SetPosition(position) => engine.set_position(now, position),
            Command::HangUp => engine.hang_up(now),
            Command::LeaveEmergency => engine.leave_emergency(),
            Command::ReportFall => engine.report_fall(now),
            Command::SetLoneWorkerInterval(seconds) => {
                engine.set_lone_worker_interval(now, seconds)
            }
            Command::StartRadioCheck => engine.start_radio_check(now),
            Command::SayChannel => {
                ensure!(
                    self.announcer.get_language().is_some(),
                    "announcements are off; use `announcements en|da`"
                );
                self.announcer.say_channel()
            }
            Command::SetAnnouncements(option) => self.announcer.set_language(option.0),
            Command::GetStatus => {
                return Ok(Notice::Status(Box::new(self.get_status(engine, now, devices))));
            }
            Command::Quit => {} // The shell stops itself.
        }
        Ok(Notice::Done)
    }

    /// With `has_new_wearer`, a failure also sounds a cue.
    pub(crate) fn select_pending_channel(
        &mut self,
        engine: &mut Headset,
        has_new_wearer: bool,
    ) -> anyhow::Result<()> {
        let Some(name) = self.pending_channel.as_ref().filter(|_| !engine.is_signed_out()) else {
            return Ok(());
        };
        let channel = find_channel(engine, name).context("cannot talk on --channel");
        if channel.is_ok() || has_new_wearer {
            engine.resume_selection(channel.as_ref().ok().copied())?;
        }
        channel.map(|_| self.pending_channel = None)
    }

    fn select_next_channel(&mut self, engine: &mut Headset, now: LocalTime) -> anyhow::Result<()> {
        let current = (engine.get_status(now).talk_channel)
            .map(|channel| engine.find_selected_channel().unwrap_or(channel));
        let channels = iter_selectable_channels(get_view(engine)?).map(|channel| channel.id);
        let next = channels.min_by_key(|channel| (Some(*channel) <= current, *channel));
        self.select_channel(engine, next.context("the user has no speak right")?)
    }

    fn select_channel(&mut self, engine: &mut Headset, channel: ChannelId) -> anyhow::Result<()> {
        engine.select_channel(channel)?;
        self.pending_channel = None;
        Ok(())
    }

    fn acknowledge_emergency(
        &mut self,
        engine: &mut Headset,
        now: LocalTime,
        user_name: Option<&str>,
    ) -> anyhow::Result<()> {
        let user = &get_view(engine)?.user;
        ensure!(user.dispatcher, "only a dispatcher can acknowledge an emergency");
        let alerts = engine.get_status(now).alerts;
        let find_alert = |sender: UserId| alerts.iter().find(|alert| alert.id.user == sender.0);
        let alert = match (user_name, engine.get_answered_sender()) {
            (Some(name), _) => {
                alerts.iter().find(|alert| self.matches_sender(name, UserId(alert.id.user)))
            }
            (None, Some(sender)) => Some(find_alert(sender).context(
                "the answered emergency is already acknowledged; answer or name another one",
            )?),
            (None, None) => (engine.get_last_answered_sender().and_then(find_alert))
                .or_else(|| alerts.iter().find(|alert| alert.id.user != user.id.0)),
        };
        let id = alert.context("no such emergency is open")?.id;
        engine.acknowledge_alert(now, id);
        Ok(())
    }

    fn answer_emergency(
        &mut self,
        engine: &mut Headset,
        now: LocalTime,
        user_name: Option<&str>,
    ) -> anyhow::Result<()> {
        get_view(engine)?;
        let senders = engine.list_answerable_senders().into_iter();
        let is_named =
            |sender: &UserId| user_name.is_none_or(|name| self.matches_sender(name, *sender));
        let alerts = engine.get_status(now).alerts;
        let senders = Vec::from_iter(senders.filter(is_named));
        let get_arrival_time = |sender: &UserId| engine.find_emergency_arrival_time(*sender);
        let latest_at = senders.iter().filter_map(get_arrival_time).max().unwrap_or(now);
        let sender = senders.into_iter().max_by_key(|sender| {
            let is_latest = get_arrival_time(sender)
                .is_some_and(|time| latest_at - time < ALERT_BATCH_DURATION);
            let index = alerts.binary_search_by_key(&sender.0, |alert| alert.id.user);
            let open = index.ok().map(|index| &alerts[index]);
            let is_last = Some(*sender) == self.directory.last_alert_sender;
            (open.map(|alert| (is_latest, Reverse(alert.age_ms))), is_last)
        });
        let sender = sender.context("there is no such emergency that this user may answer")?;
        engine.answer_emergency(now, sender).context("cannot answer")
    }

    /// `reference` is the present name or that at the press, an employee number, or `Anna (4711)`.
    fn matches_sender(&self, reference: &str, sender: UserId) -> bool {
        let is_name = |name: &str| fold_reference(reference) == fold_reference(name);
        let (name, alert) =
            (self.directory.get_user_name(sender), self.directory.last_alerts.get(&sender));
        is_name(&name)
            || alert.is_some_and(|alert| is_name(&alert.user_name))
            || alert.and_then(|alert| alert.user_number.as_deref()).is_some_and(|number| {
                fold_number(reference) == fold_number(number)
                    || is_name(&qualify_name(&name, number))
            })
    }

    fn get_status(&self, engine: &Headset, now: LocalTime, devices: DeviceStatus) -> ClientStatus {
        let status = engine.get_status(now);
        let view = get_view(engine).ok();
        let channels = view.iter().flat_map(|view| {
            view.channels
                .iter()
                .map(|channel| self.describe_channel(view, channel, &status, engine.get_volume()))
        });
        ClientStatus {
            channels: channels.collect(),
            user: view
                .filter(|_| !status.is_signed_out)
                .map_or(&self.user_name, |view| &view.user.name)
                .clone(),
            site: self.directory.get_site_name(status.site),
            is_fallback: status.is_fallback,
            is_replaced: status.is_replaced,
            is_link_up: status.is_link_up,
            primary: status.primary.map(|relay| self.directory.get_relay_name(relay)),
            standby: status.standby.map(|relay| self.directory.get_relay_name(relay)),
            link: status.link.into(),
            active_link: status.active_link,
            lost_link: status.lost_link,
            version: status.applied.map(|revision| revision.version.0),
            muted: view.is_some_and(|view| view.user.muted),
            talk_mode: engine.get_talk_mode().into(),
            has_talk_channel: status.talk_channel.is_some() || engine.is_call_pending(),
            is_talking: status.is_talking,
            volume_percent: engine.get_volume().get_percent(None),
            input_level: status.input_level,
            output_level: status.output_level,
            devices,
            lost_members: status
                .lost_members
                .iter()
                .map(|(_, user)| self.directory.get_member_name(*user, engine))
                .collect(),
            alarms: status.alarms,
            own_emergency: (engine.find_own_emergency())
                .map(|(user, is_delivered)| OwnEmergency { user: user.into(), is_delivered }),
            emergencies: status.alerts.into_iter().map(|alert| alert.user_name).collect(),
            evacuation: status.evacuation.map(|status| self.directory.describe_evacuation(status)),
            call: status.call.map(|call| self.directory.describe_call(call)),
            is_signed_out: status.is_signed_out,
            battery_percent: status.battery_percent,
            lone_worker_interval_s: status.lone_worker_interval_s,
            counters: *engine.get_counters(),
        }
    }

    fn describe_channel(
        &self,
        view: &View,
        channel: &ChannelSlice,
        status: &Status,
        volume: &Volume,
    ) -> ChannelStatus {
        let is_heard_here = |id: ChannelId| {
            let is_patched = channel.patches.iter().any(|link| link.channel == id);
            id == channel.id || is_patched && !view.user.channels.contains(&id)
        };
        let talkers =
            status.talkers.iter().filter(|talker| is_heard_here(talker.channel)).map(|talker| {
                TalkerFigures {
                    name: self.directory.get_user_name(talker.talker),
                    delay_ms: convert_to_millis(talker.delay),
                }
            });
        ChannelStatus {
            name: channel.name.clone(),
            can_speak: channel.speakers.contains_key(&view.user.id)
                && view.may_speak_in(channel.id),
            is_speech_restricted: !view.may_speak_in(channel.id),
            is_selected: status.talk_channel == Some(channel.id),
            volume_percent: volume.get_percent(Some(channel.id)),
            priority: channel.priority,
            safety_critical: channel.safety_critical,
            evacuation: channel.evacuation,
            recorded: is_recorded(view, channel),
            patched_with: (channel.patches.iter())
                .map(|link| self.directory.get_channel_name(link.channel))
                .collect(),
            emergency_of: channel.id.get_alert_sender().map(|id| self.directory.get_user_name(id)),
            talkers: talkers.collect(),
        }
    }
}

fn get_view(engine: &Headset) -> Result<&View, TalkError> {
    engine.get_routes().map(AsRef::as_ref).ok_or(TalkError::NoView)
}

fn iter_selectable_channels(view: &View) -> impl Iterator<Item = &Arc<ChannelSlice>> {
    view.iter_talk_channels().filter(|channel| !channel.id.is_alert())
}

fn find_channel(engine: &Headset, name: &str) -> anyhow::Result<ChannelId> {
    let view = get_view(engine)?;
    let channel =
        iter_selectable_channels(view).find(|channel| fold_name(&channel.name) == fold_name(name));
    channel.map(|channel| channel.id).with_context(|| {
        let names: Vec<_> = iter_selectable_channels(view).map(|channel| &channel.name).collect();
        format!("the user has no speak right on {name:?}, only on {names:?}")
    })
}

fn find_heard_channel(engine: &Headset, name: &str) -> anyhow::Result<ChannelId> {
    let mut channels = get_view(engine)?.channels.iter();
    let channel = channels.find(|channel| fold_name(&channel.name) == fold_name(name));
    Ok(channel.with_context(|| format!("the user is in no channel named {name:?}"))?.id)
}
