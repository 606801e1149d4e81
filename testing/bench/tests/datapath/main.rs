//! The relay's datapaths, in network namespaces. Creating those needs root.

mod host_policy;
mod kernel_parity;
mod ports;
mod relays;
mod support;
