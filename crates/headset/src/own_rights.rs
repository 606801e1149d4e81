//! The evidence of this user's own rights: a relay's signed statement, and the stored view. No
//! restart, of a relay or of this headset, then brings back a right that was taken away.

use std::sync::Arc;

use prost::Message;
use prost::bytes::Bytes;
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::signing::SignedRights;
use quayvox_routing::{Revision, View, ViewUpdate};

use crate::stored_state::{Generation, StateStore};

#[derive(Clone, PartialEq, Message)]
pub(crate) struct ViewRecord {
    /// A whole `ViewUpdate`, from the last change to the user's own rights or call, or loss of a talker.
    #[prost(bytes = "bytes", tag = 1)]
    view: Bytes,
    #[prost(message, optional, tag = 2)]
    statement: Option<SignedRights>,
}

pub(crate) struct OwnRights {
    statement: Option<SignedRights>,
    /// The revision of the rights in the view that is on the disk.
    stored_revision: Option<Revision>,
    unstored: Option<(Generation, Revision)>,
    /// The last result of `store_view`.
    applied: Option<Arc<View>>,
}

pub(crate) fn decode_view(store: &StateStore) -> Option<View> {
    let update = ViewUpdate::decode(store.get_record().view.as_ref()?.view.clone()).ok()?;
    View::apply_update(None, &update).ok()
}

/// Stores whether the latest relay to answer knew this headset as enrolled.
pub(crate) fn record_enrolment(store: &mut StateStore, is_enrolled: bool) {
    if store.get_record().may_be_revoked == is_enrolled {
        store.edit_record(|record| record.may_be_revoked = !is_enrolled);
    }
}

/// Returns whether `view` lacks a channel of `previous`, or may have removed or muted one of its speakers.
fn has_lost_talker(previous: &View, view: &View) -> bool {
    previous.iter_slices().any(|old| {
        view.get_channel(old.id).is_none_or(|new| {
            let mut talkers = old.speakers.iter().filter(|(_, speaker)| !speaker.muted);
            let is_lost = |id| view.get_speak_right(id, old.id).is_none_or(|right| right.muted);
            new.changed_at != old.changed_at
                && match [previous, view].map(|view| view.summaries.get(&old.id)) {
                    [Some(old), Some(new)] => old.may_have_lost_speaker(new),
                    [Some(_), None] => true,
                    [None, _] => talkers.any(|(id, _)| is_lost(*id)),
                }
        })
    })
}

impl OwnRights {
    pub fn new(store: &StateStore) -> Self {
        Self {
            statement: store.get_record().view.as_ref().and_then(|record| record.statement.clone()),
            stored_revision: decode_view(store).map(|view| view.get_rights_revision()),
            unstored: None,
            applied: None,
        }
    }

    pub fn get_statement(&self) -> Option<&SignedRights> {
        self.statement.as_ref()
    }

    /// Keeps the newest statement of either relay.
    pub fn record_statement(&mut self, statement: SignedRights) {
        let get_revision = |signed: &SignedRights| Some(signed.decode_rights()?.get_revision());
        if get_revision(&statement) > self.statement.as_ref().and_then(get_revision) {
            self.statement = Some(statement);
        }
    }

    /// Returns the view to apply: `received`, unless the stored one is newer.
    pub fn store_view(&mut self, received: Arc<View>, store: &mut StateStore) -> Arc<View> {
        let needs_write = match self.applied.replace(received.clone()) {
            Some(previous) => {
                has_lost_talker(&previous, &received) || previous.call != received.call
            }
            None => match decode_view(store) {
                Some(stored) if stored.revision > received.revision => {
                    return self.applied.insert(stored.into()).clone();
                }
                stored => stored.is_none_or(|stored| stored.revision < received.revision),
            },
        };
        let revision = received.get_rights_revision();
        let known_revision = self.unstored.map(|(_, revision)| revision).or(self.stored_revision);
        if Some(revision) < known_revision {
            return decode_view(store).map_or(received, Arc::new);
        } else if needs_write || Some(revision) > known_revision {
            let view = received.diff(None).encode_to_vec().into();
            let stored = ViewRecord { view, statement: self.statement.clone() };
            let generation = store.edit_record(|record| record.view = Some(stored));
            if Some(revision) > known_revision {
                self.unstored = Some((generation, revision));
            }
        }
        received
    }

    /// Returns the confirmation for the relays, if a write has just stored newer rights.
    pub fn finish_write(&mut self, store: &StateStore) -> Option<HeadsetMessage> {
        let (_, revision) =
            self.unstored.take_if(|(generation, _)| store.is_stored(*generation))?;
        self.stored_revision = Some(revision);
        self.build_confirmation()
    }

    pub fn build_confirmation(&self) -> Option<HeadsetMessage> {
        self.stored_revision.map(|revision| HeadsetMessage::RightsStored(revision.into()))
    }
}
