//! Applies an uploaded file exactly once. A retry can derive other operations than the first attempt,
//! so the file identifies the request.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use quayvox_api::generate_key;
use quayvox_api::types::Acknowledgement;
use quayvox_control::{ChangeCommand, Command, Request};
use quayvox_routing::{Revision, Version};

use super::changes::{authorize_retry, reject_as_conflict};
use super::prelude::*;

/// In characters: a digest, and the name of a sheet.
const MAX_FILE_ID_LENGTH: usize = 100;

pub struct FileRequest<'a> {
    caller: &'a Caller,
    pub key: String,
    /// Has the fields that identify the request.
    pub template: ChangeCommand,
}

#[derive(Clone, Copy)]
pub struct Outcome {
    pub revision: Revision,
    /// The file has changed nothing, so `revision` is an earlier request's.
    pub is_empty: bool,
}

impl<'a> FileRequest<'a> {
    /// `action` precedes the file's id in the audit log.
    pub fn new(
        caller: &'a Caller,
        key: Option<String>,
        action: &str,
        (file, sheet): (&[u8], Option<&str>),
    ) -> Self {
        let id = build_file_id(file, sheet);
        let template =
            ChangeCommand { intent: Some(format!("{action} {id}")), ..Default::default() };
        Self { caller, key: key.unwrap_or_else(generate_key), template }
    }

    /// Runs `attempt` unless the key has a result. Returns `None` with that earlier result.
    pub async fn run_once<T>(
        &self,
        state: &NodeState,
        attempt: impl Future<Output = HttpResult<(Outcome, T)>>,
    ) -> HttpResult<(Outcome, Option<T>)> {
        let has_result = |state: &NodeState| state.has_key(&self.caller.actor, &self.key);
        if !has_result(state) {
            match attempt.await {
                // A concurrent attempt may have used the other command.
                Err(_) if has_result(&self.caller.get_state()) => {}
                result => return result.map(|(outcome, details)| (outcome, Some(details))),
            }
        }
        Ok((self.fetch_earlier_outcome().await?, None))
    }

    /// `command` extends the template. It is `None` if the file changes nothing.
    pub async fn submit_command(
        &self,
        command: Option<ChangeCommand>,
        superseded_reports: BTreeMap<String, Vec<u8>>,
    ) -> HttpResult<Outcome> {
        let is_empty = command.is_none();
        // Such a file takes no version, but its key needs a result too.
        let build_empty_command = || {
            let intent = self.template.intent.as_deref().unwrap_or_default();
            Command::LogAdministration(format!("{intent}, which changes nothing"))
        };
        let command = command.map_or_else(build_empty_command, Command::Change);
        let request = Request { superseded_reports, ..Request::new(&self.key, command) };
        Ok(Outcome { revision: self.caller.submit_request(request).await?, is_empty })
    }

    /// Both commands only return the key's stored result, if they match it.
    async fn fetch_earlier_outcome(&self) -> HttpResult<Outcome> {
        match self.submit_command(Some(self.template.clone()), BTreeMap::new()).await {
            Ok(outcome) => {
                authorize_retry(self.caller, &self.caller.get_state(), outcome.revision.version)?;
                Ok(outcome)
            }
            Err(error) => self.submit_command(None, BTreeMap::new()).await.or(Err(error)),
        }
    }

    pub fn build_acknowledgement(&self, outcome: Outcome) -> Acknowledgement {
        let Revision { lineage, version } = outcome.revision;
        Acknowledgement { version, lineage, key: self.key.clone() }
    }
}

pub fn build_file_id(file: &[u8], sheet: Option<&str>) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, file);
    let id = HEXLOWER.encode(&digest.as_ref()[..8]) + sheet.unwrap_or_default();
    id.escape_debug().take(MAX_FILE_ID_LENGTH).collect()
}

/// For a file that changes nothing, and so has no command to carry `expected_version`.
pub fn check_expected_version(expected_version: Option<u64>, current: Version) -> HttpResult<()> {
    match expected_version.filter(|version| *version != current.0) {
        Some(expected) => Err(reject_as_conflict(format!(
            "expected_version is {expected}, but the current version is {current}"
        ))),
        None => Ok(()),
    }
}
