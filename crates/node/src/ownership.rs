//! The owner of the files that an operator creates for a node as root.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::{fs, io};

use crate::files::{FileError, get_parent_directory};

/// Gives `path`, if root owns it, to the owner of its directory, who runs the node. For a directory,
/// it then does the same with each entry. It follows no symbolic link.
pub fn inherit_owner(path: &Path) -> Result<(), FileError> {
    if !nix::unistd::geteuid().is_root() {
        return Ok(());
    }
    let change_owner = || {
        let (own, parent) =
            (fs::symlink_metadata(path)?, fs::metadata(get_parent_directory(path))?);
        if own.uid() == 0 && parent.uid() != 0 {
            lchown(path, Some(parent.uid()), Some(parent.gid()))?;
        }
        let entries = own.is_dir().then(|| fs::read_dir(path)).transpose()?;
        entries.into_iter().flatten().collect::<io::Result<Vec<_>>>()
    };
    let entries = change_owner().map_err(|cause| FileError::Write { path: path.into(), cause })?;
    entries.iter().try_for_each(|entry| inherit_owner(&entry.path()))
}
