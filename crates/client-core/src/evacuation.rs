//! The commands and the status of an evacuation, with names in place of ids.

use std::sync::Arc;

use anyhow::{Context as _, bail};
use quayvox_headset::{EvacuationError, EvacuationStatus, Headset};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{SiteId, fold_name};
use serde::Serialize;

use crate::notice::Directory;

/// Each argument is a site's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EvacuationCommand {
    Confirm,
    /// By default, of the site where the headset is.
    Start(Option<String>),
    StartDrill(Option<String>),
    /// Gives the talk button to the evacuation; by default, to the only one.
    Address(Option<String>),
    End(Option<String>),
}

#[derive(Debug, Serialize)]
pub struct EvacuationFigures {
    pub site: Arc<str>,
    pub is_drill: bool,
    pub is_confirmed: bool,
}

impl EvacuationCommand {
    pub(crate) fn parse(verb: &str, argument: &str) -> Option<Self> {
        let site = (!argument.is_empty()).then(|| argument.into());
        Some(match verb {
            "confirm-evacuation" if site.is_none() => Self::Confirm,
            "start-evacuation" => Self::Start(site),
            "start-drill" => Self::StartDrill(site),
            "address-evacuation" => Self::Address(site),
            "end-evacuation" => Self::End(site),
            _ => return None,
        })
    }

    pub(crate) fn execute(
        self,
        engine: &mut Headset,
        now: LocalTime,
        directory: &Directory,
    ) -> anyhow::Result<()> {
        let is_drill = matches!(self, Self::StartDrill(_));
        Ok(match self {
            Self::Confirm => engine.confirm_evacuation(now),
            Self::Start(None) | Self::StartDrill(None) => {
                engine.start_evacuation(now, engine.get_status(now).site, is_drill)
            }
            Self::Start(Some(name)) | Self::StartDrill(Some(name)) => {
                engine.start_evacuation(now, directory.find_site(&name)?, is_drill)
            }
            Self::Address(name) => {
                engine.address_evacuation(now, directory.find_evacuated_site(engine, name)?)
            }
            Self::End(name) => {
                engine.end_evacuation(now, directory.find_evacuated_site(engine, name)?)
            }
        }?)
    }
}

impl Directory {
    pub(crate) fn describe_evacuation(&self, status: EvacuationStatus) -> EvacuationFigures {
        let EvacuationStatus { site, is_drill, is_confirmed, .. } = status;
        EvacuationFigures { site: self.get_site_name(site), is_drill, is_confirmed }
    }

    fn find_site(&self, name: &str) -> anyhow::Result<SiteId> {
        let sites = &self.topology.sites;
        let site = sites.iter().find(|(_, site)| fold_name(&site.name) == fold_name(name));
        site.map(|(id, _)| *id).with_context(|| {
            let names = Vec::from_iter(sites.values().map(|site| &site.name));
            format!("there is no site {name:?}, only {names:?}")
        })
    }

    fn find_evacuated_site(
        &self,
        engine: &Headset,
        name: Option<String>,
    ) -> anyhow::Result<SiteId> {
        match (name, &engine.list_evacuated_sites()[..]) {
            (Some(name), _) => self.find_site(&name),
            (None, []) => bail!(EvacuationError::NotActive),
            (None, [site]) => Ok(*site),
            (None, sites) => {
                let names = Vec::from_iter(sites.iter().map(|site| self.get_site_name(*site)));
                bail!("name one of the evacuated sites: {names:?}")
            }
        }
    }
}
