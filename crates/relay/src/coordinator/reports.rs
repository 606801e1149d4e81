//! Soft state for the control nodes.
#![allow(unused)]
use super::*;
#[derive(Default)]
pub(super) struct Reports;
impl Coordinator {
    pub(super) fn report_session(
        &mut self,
        now: LocalTime,
        user: quayvox_routing::UserId,
        headset: quayvox_routing::HeadsetId,
    ) {
    }
    pub(super) fn report_alert(&mut self, alert: &quayvox_protocol::access::Alert) {}
    pub(super) fn send_session_reports(&mut self) {}
}
