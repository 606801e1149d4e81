//! Cluster creation, and supervision of a local cluster.
