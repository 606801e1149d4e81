//! Decides what a data directory holds, without changing it.

use quayvox_protocol::storage::{Entries, Manifest, verify_records};

use super::directory::DatabaseFiles;
use super::image::{Image, read_image};
use super::{DiskOwner, FORMAT_VERSION, OpenDiskError};

pub(super) enum Contents {
    Intact {
        entries: Entries,
        manifest: Manifest,
        /// The database is new, or has an earlier format.
        needs_migration: bool,
    },
    Damaged {
        file: Vec<u8>,
        cause: String,
        /// The records of the last commit that verifies, if any does.
        entries: Option<Entries>,
    },
}

pub(super) fn read_contents(
    files: &dyn DatabaseFiles,
    owner: &DiskOwner,
) -> Result<Contents, OpenDiskError> {
    let check_cluster = |manifest: Option<Manifest>| match manifest {
        Some(manifest) if manifest.get_cluster() != owner.cluster => {
            Err(OpenDiskError::OtherCluster)
        }
        _ => Ok(()),
    };
    let file = files.read_database().map_err(|error| OpenDiskError::Database(error.into()))?;
    let image = file.as_deref().map_or_else(|| Ok(Image::default()), read_image);
    let manifest_copy = files.read_manifest_copy();
    let (cause, entries) = match image {
        Ok(Image { format_version: FORMAT_VERSION, records, .. }) => {
            let verified = verify_records(owner.cluster, records);
            check_cluster(verified.manifest.or(manifest_copy))?;
            let entries = verified.entries;
            match verified.manifest.filter(|_| !verified.has_damage) {
                Some(_) if owner.is_other_role(&entries) => return Err(OpenDiskError::OtherRole),
                None => {
                    ("a record is missing, or does not match its checksum".into(), Some(entries))
                }
                Some(manifest) if is_last_commit_lost(manifest, manifest_copy) => {
                    ("its last commit is missing".into(), Some(entries))
                }
                Some(manifest) => {
                    return Ok(Contents::Intact { entries, manifest, needs_migration: false });
                }
            }
        }
        Ok(Image { format_version: ..FORMAT_VERSION, records: entries, counter }) => {
            if owner.is_other_role(&entries) {
                return Err(OpenDiskError::OtherRole);
            } else if !entries.is_empty() && !owner.owns_unnamed_entries(&entries) {
                return Err(OpenDiskError::OtherCluster);
            }
            let mut manifest = Manifest::new(owner.cluster);
            (manifest.write_epoch, manifest.write_count) = (counter.epoch, counter.count);
            return Ok(Contents::Intact { entries, manifest, needs_migration: true });
        }
        Ok(image) => return Err(OpenDiskError::UnsupportedVersion(image.format_version)),
        Err(error) => {
            check_cluster(manifest_copy)?;
            (error.to_string(), None)
        }
    };
    Ok(Contents::Damaged { file: file.unwrap_or_default(), cause, entries })
}

/// After a crash, redb takes a damaged last commit for a torn one, and opens the one before it.
fn is_last_commit_lost(stored: Manifest, copy: Option<Manifest>) -> bool {
    copy.is_some_and(|copy| {
        copy.get_cluster() == stored.get_cluster() && copy.write_count == stored.write_count + 1
    })
}
