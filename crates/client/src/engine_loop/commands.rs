//! Executes the user's commands on the engine.

use std::sync::atomic::Ordering;

use anyhow::{Context as _, ensure};
use quayvox_headset::{Status, TalkError};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, ChannelSlice, View, fold_name};

use super::EngineLoop;
use crate::Command;
use crate::notice::{ChannelStatus, ClientStatus, Notice, TalkerFigures, convert_to_millis};

impl EngineLoop {
    pub(super) fn execute_command(
        &mut self,
        now: LocalTime,
        command: Command,
    ) -> anyhow::Result<Notice> {
        let engine = &mut self.stack.engine;
        match command {
            Command::PressTalk => _ = engine.press_talk(now).context("cannot talk")?,
            Command::ReleaseTalk => engine.release_talk(now),
            Command::SelectChannel(name) => self.select_named_channel(now, &name)?,
            Command::SelectNextChannel => self.select_next_channel(now)?,
            Command::SetTalkMode(mode) => {
                self.talk_mode = mode;
                if self.pending_channel.is_none() {
                    engine.set_talk_mode(now, mode.into());
                }
            }
            Command::RaiseEmergency => engine.raise_emergency(now),
            Command::AcknowledgeAlarms => engine.acknowledge_alarms(),
            Command::AcknowledgeEmergency(user) => {
                self.acknowledge_emergency(now, user.as_deref())?
            }
            Command::StartRadioCheck => engine.start_radio_check(now),
            Command::GetStatus => return Ok(Notice::Status(Box::new(self.get_status(now)))),
            Command::Quit => self.is_stopping.store(true, Ordering::Relaxed),
        }
        Ok(Notice::Done)
    }

    fn get_view(&self) -> Result<&View, TalkError> {
        self.stack.engine.get_view().map(AsRef::as_ref).ok_or(TalkError::NoView)
    }

    pub(super) fn select_pending_channel(&mut self, now: LocalTime) {
        if let Some(name) = self.pending_channel.clone()
            && let Err(error) = self.select_named_channel(now, &name)
        {
            self.context
                .publish_notice(Notice::from_error(error.context("cannot talk on --channel")));
        }
    }

    fn select_named_channel(&mut self, now: LocalTime, name: &str) -> anyhow::Result<()> {
        let view = self.get_view()?;
        let channel =
            view.iter_talk_channels().find(|channel| fold_name(&channel.name) == fold_name(name));
        let channel = channel.with_context(|| {
            let names: Vec<_> = view.iter_talk_channels().map(|channel| &channel.name).collect();
            format!("the user has no speak right on {name:?}, only on {names:?}")
        })?;
        self.select_channel(now, channel.id)
    }

    fn select_next_channel(&mut self, now: LocalTime) -> anyhow::Result<()> {
        let current = self.stack.engine.get_status(now).talk_channel;
        let channels = self.get_view()?.iter_talk_channels().map(|channel| channel.id);
        let next = channels.min_by_key(|channel| (Some(*channel) <= current, *channel));
        self.select_channel(now, next.context("the user has no speak right")?)
    }

    fn select_channel(&mut self, now: LocalTime, channel: ChannelId) -> anyhow::Result<()> {
        self.stack.engine.select_channel(channel)?;
        if self.pending_channel.take().is_some() {
            self.stack.engine.set_talk_mode(now, self.talk_mode.into());
        }
        Ok(())
    }

    fn acknowledge_emergency(
        &mut self,
        now: LocalTime,
        user_name: Option<&str>,
    ) -> anyhow::Result<()> {
        let user = &self.get_view()?.user;
        ensure!(user.dispatcher, "only a dispatcher can acknowledge an emergency");
        let alerts = self.stack.engine.get_status(now).alerts;
        let alert = alerts.iter().find(|alert| match user_name {
            Some(name) => fold_name(name) == fold_name(&alert.user_name),
            None => alert.id.user != user.id.0,
        });
        self.stack.engine.acknowledge_alert(now, alert.context("no such emergency is open")?.id);
        Ok(())
    }

    fn get_status(&self, now: LocalTime) -> ClientStatus {
        let status = self.stack.engine.get_status(now);
        let view = self.get_view().ok();
        let channels = view.iter().flat_map(|view| {
            view.channels.iter().map(|channel| self.describe_channel(view, channel, &status))
        });
        ClientStatus {
            channels: channels.collect(),
            user: view.map_or(&self.user_name, |view| &view.user.name).clone(),
            site: self.directory.get_site_name(status.site),
            is_fallback: status.is_fallback,
            is_link_up: status.is_link_up,
            primary: status.primary.map(|relay| self.directory.get_relay_name(relay)),
            standby: status.standby.map(|relay| self.directory.get_relay_name(relay)),
            link: status.link.into(),
            version: status.applied.map(|revision| revision.version.0),
            muted: view.is_some_and(|view| view.user.muted),
            talk_mode: self.talk_mode,
            is_talking: status.is_talking,
            input_level: status.input_level,
            output_level: status.output_level,
            device_delay_ms: convert_to_millis(self.get_device_delay()),
            output_dropout_count: self.sink.get_dropout_count(),
            devices: self.get_device_faults(),
            lost_members: status
                .lost_members
                .iter()
                .map(|(_, user)| self.directory.get_member_name(*user, &self.stack.engine))
                .collect(),
            alarms: status.alarms,
            emergencies: status.alerts.into_iter().map(|alert| alert.user_name).collect(),
            counters: *self.stack.engine.get_counters(),
        }
    }

    fn describe_channel(
        &self,
        view: &View,
        channel: &ChannelSlice,
        status: &Status,
    ) -> ChannelStatus {
        let talkers =
            status.talkers.iter().filter(|talker| talker.channel == channel.id).map(|talker| {
                TalkerFigures {
                    name: self.directory.get_user_name(talker.talker),
                    delay_ms: convert_to_millis(talker.delay),
                }
            });
        ChannelStatus {
            name: channel.name.clone(),
            can_speak: channel.speakers.contains_key(&view.user.id),
            is_selected: status.talk_channel == Some(channel.id),
            priority: channel.priority,
            safety_critical: channel.safety_critical,
            talkers: talkers.collect(),
        }
    }
}
