# Files that root created stopped a packaged node

**Found by** an independent test of installation. After `--restore-disk` or `node enrol`, the service got "Permission denied".

**Cause.** The files were private to their creator.

**Fix.** Run as root, both commands give their files to the directory's owner. Modes are unchanged, and no symbolic link is
followed.

**Test.** `root_enrols_a_node_for_the_owner_of_its_directory` in `crates/quayvox/tests/ctl/operations.rs`.
