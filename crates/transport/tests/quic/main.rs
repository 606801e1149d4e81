//! Tests of `QuicTransport` on a simulated link, in virtual time.

mod certificates;
mod delivery;
mod link;
mod recovery;
mod storm;
mod stray_datagrams;
mod transfers;
