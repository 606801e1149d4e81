//! One evacuation, with the signed orders that start and end it.

use prost::Message;
use quayvox_routing::SiteId;

use crate::signing::{Keyring, Signature, Signer};

const DOMAIN: &[u8] = b"quayvox evacuation 1\0";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Message, serde::Serialize)]
pub struct EvacuationId {
    #[prost(uint32, tag = "1")]
    pub site: u32,
    /// Drawn at random for each start.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
}

impl EvacuationId {
    /// Returns the range of all ids of `site`.
    pub fn get_site_range(site: SiteId) -> std::ops::RangeInclusive<Self> {
        Self { site: site.0, nonce: 0 }..=Self { site: site.0, nonce: u64::MAX }
    }
}

impl std::fmt::Display for EvacuationId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}-{:016x}", self.site, self.nonce)
    }
}

/// Who started or ended an evacuation. The node that checked that person's right signs it: a control
/// node for an account, and a relay for a dispatcher's headset.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct EvacuationOrder {
    /// The name of the account or the dispatcher.
    #[prost(string, tag = "1")]
    pub name: String,
    /// The dispatcher, if the order came from a headset.
    #[prost(uint32, optional, tag = "2")]
    pub user: Option<u32>,
    /// The signer's Unix time.
    #[prost(int64, tag = "3")]
    pub time_ms: i64,
    #[prost(message, optional, tag = "4")]
    signature: Option<Signature>,
    /// Identifies the API request of an all-clear, so that its repetition ends no later evacuation.
    #[prost(fixed64, optional, tag = "220")]
    pub request_digest: Option<u64>,
}

impl EvacuationOrder {
    /// Returns an unsigned order.
    pub fn new(name: &str, user: Option<u32>, time_ms: i64) -> Self {
        Self { name: name.into(), user, time_ms, ..Self::default() }
    }
}

/// What a signature covers. That of an end covers the start too, so it outlasts the start's certificate authority.
#[derive(Message)]
struct Statement {
    #[prost(message, required, tag = "1")]
    id: EvacuationId,
    #[prost(uint64, tag = "2")]
    serial: u64,
    #[prost(bool, tag = "3")]
    is_drill: bool,
    #[prost(message, required, tag = "4")]
    start: EvacuationOrder,
    #[prost(message, optional, tag = "5")]
    end: Option<EvacuationOrder>,
}

/// It goes from absent to active to ended. Its absence ends nothing.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Evacuation {
    #[prost(message, required, tag = "1")]
    pub id: EvacuationId,
    #[prost(bool, tag = "2")]
    pub is_drill: bool,
    /// Orders the evacuations of one site, so that a holder can delete old ones and refuse their replay.
    #[prost(uint64, tag = "3")]
    pub serial: u64,
    #[prost(message, required, tag = "4")]
    pub start: EvacuationOrder,
    /// The all-clear.
    #[prost(message, optional, tag = "5")]
    pub end: Option<EvacuationOrder>,
    /// The control group's log has the start, and the end if there is one. Unsigned.
    #[prost(bool, tag = "6")]
    pub is_logged: bool,
    /// The other sites whose relays need its live voice, in ascending order. Unsigned.
    #[prost(uint32, repeated, tag = "7")]
    pub serving_sites: Vec<u32>,
}

impl Evacuation {
    /// `EvacuationTable::create_evacuation` chooses `serial`.
    pub fn sign_start(
        id: EvacuationId,
        is_drill: bool,
        serial: u64,
        start: EvacuationOrder,
        keyring: &dyn Keyring,
    ) -> Self {
        let mut evacuation = Self { id, is_drill, serial, start, ..Self::default() };
        evacuation.start.signature = Some(keyring.sign_message(&evacuation.encode_statement(None)));
        evacuation
    }

    /// Returns this evacuation with its all-clear.
    pub fn sign_end(&self, mut end: EvacuationOrder, keyring: &dyn Keyring) -> Self {
        end.signature = Some(keyring.sign_message(&self.encode_statement(Some(&end))));
        Self { end: Some(end), is_logged: false, ..self.clone() }
    }

    pub fn is_active(&self) -> bool {
        self.end.is_none()
    }

    pub fn get_site(&self) -> SiteId {
        SiteId(self.id.site)
    }

    /// Returns whether a control node or a relay that satisfies `is_trusted` has signed it as it stands.
    pub fn verify_orders(
        &self,
        keyring: &dyn Keyring,
        is_trusted: impl Fn(Signer) -> bool,
    ) -> bool {
        let message = self.encode_statement(self.end.as_ref());
        let signature = self.end.as_ref().unwrap_or(&self.start).signature.as_ref();
        signature.and_then(|signature| keyring.find_signer(&message, signature)).is_some_and(
            |signer| matches!(signer, Signer::Authority | Signer::Relay(_)) && is_trusted(signer),
        )
    }

    /// Returns a value that merging never lowers.
    pub(super) fn get_progress(&self) -> (bool, bool) {
        (!self.is_active(), self.is_logged)
    }

    fn encode_statement(&self, end: Option<&EvacuationOrder>) -> Vec<u8> {
        let strip_signature =
            |order: &EvacuationOrder| EvacuationOrder { signature: None, ..order.clone() };
        let Self { id, serial, is_drill, .. } = *self;
        let (start, end) = (strip_signature(&self.start), end.map(strip_signature));
        [DOMAIN, &Statement { id, serial, is_drill, start, end }.encode_to_vec()].concat()
    }
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct Evacuations {
    #[prost(message, repeated, tag = "1")]
    pub evacuations: Vec<Evacuation>,
}

impl FromIterator<Evacuation> for Evacuations {
    fn from_iter<I: IntoIterator<Item = Evacuation>>(evacuations: I) -> Self {
        Self { evacuations: evacuations.into_iter().collect() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum EvacuationAction {
    Start = 1,
    StartDrill = 2,
    End = 3,
}

/// A dispatcher's command on a headset. A repetition has no further effect.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct EvacuationCommand {
    #[prost(message, required, tag = "1")]
    pub id: EvacuationId,
    #[prost(enumeration = "EvacuationAction", tag = "2")]
    pub action: i32,
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct EvacuationRefusal {
    #[prost(message, required, tag = "1")]
    pub command: EvacuationCommand,
    #[prost(string, tag = "2")]
    pub reason: String,
}

#[cfg(test)]
mod tests {
    use quayvox_routing::NodeId;

    use super::*;
    use crate::signing::SimulatedKeyring;

    #[test]
    fn each_signed_field_is_verified() {
        let keyring = SimulatedKeyring::new(Signer::Relay(NodeId(4)));
        let (id, order) =
            (EvacuationId { site: 1, nonce: 2 }, EvacuationOrder::new("eva", None, 5));
        let active = Evacuation::sign_start(id, true, 3, order.clone(), &*keyring);
        let ended = active.sign_end(order, &*keyring);
        assert!(
            active.verify_orders(&*keyring, |_| true) && ended.verify_orders(&*keyring, |_| true)
        );
        assert!(!active.verify_orders(&*keyring, |signer| signer == Signer::Authority));
        let other_cluster = SimulatedKeyring::with_cluster_id(1, Signer::Authority);
        assert!(!active.verify_orders(&*other_cluster, |_| true));
        let edits: [fn(&mut Evacuation); 8] = [
            |evacuation| evacuation.id.site += 1,
            |evacuation| evacuation.id.nonce += 1,
            |evacuation| evacuation.serial += 1,
            |evacuation| evacuation.is_drill = false,
            |evacuation| evacuation.start.name.push('n'),
            |evacuation| evacuation.start.time_ms += 1,
            |evacuation| evacuation.end.as_mut().unwrap_or(&mut evacuation.start).signature = None,
            |evacuation| evacuation.end = Some(evacuation.start.clone()),
        ];
        for (index, edit) in edits.into_iter().enumerate() {
            for mut edited in [active.clone(), ended.clone()] {
                edit(&mut edited);
                assert!(!edited.verify_orders(&*keyring, |_| true), "edit {index}");
            }
        }
        // As after a rotation of the certificate authority.
        let rotated = active.sign_end(active.start.clone(), &*other_cluster);
        assert!(rotated.verify_orders(&*other_cluster, |_| true));
    }
}
