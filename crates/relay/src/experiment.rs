//! Alternative designs, selected for a measurement by `QUAYVOX_RELAY_VARIANT`.

use std::sync::LazyLock;

pub(crate) fn is_variant(name: &str) -> bool {
    static VARIANT: LazyLock<String> =
        LazyLock::new(|| std::env::var("QUAYVOX_RELAY_VARIANT").unwrap_or_default());
    *VARIANT == name
}
