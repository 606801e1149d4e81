//! Rejections that several commands share.

use crate::{Rejection, RejectionKind};

pub(super) fn reject_as_invalid(error: impl ToString) -> Rejection {
    RejectionKind::Invalid.with_message(error)
}

pub(super) fn reject_as_missing(kind: &str, name: &str) -> Rejection {
    RejectionKind::NotFound.with_message(format!("{kind} {name:?} does not exist"))
}

pub(super) fn check_limit(kind: &str, count: usize, max_count: usize) -> Result<(), Rejection> {
    if count >= max_count {
        return Err(reject_as_invalid(format!("the limit of {max_count} {kind} is reached")));
    }
    Ok(())
}
