//! Cluster creation, and supervision of a local cluster.

mod creation;
mod description;
mod layout;
mod local;
mod node_address;
pub mod ports;
pub mod process;
mod readiness;

pub use creation::create_cluster;
pub use description::{ClusterDescription, NodeDescription};
pub use layout::{CLUSTER_FILE_NAME, NodeDirectory, write_cluster_file};
pub use local::{ClusterSize, LocalCluster};
pub use node_address::NodeAddress;
pub use readiness::wait_until_ready;
