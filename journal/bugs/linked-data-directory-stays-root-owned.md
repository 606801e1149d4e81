# `--restore-disk` left root's files behind a symbolic link

**Found by** a tester's reading of the code. The node's user did not own them.

**Cause.** The change of owner follows no link, not even `data_dir` itself.

**Fix.** The configured paths are resolved first, also for `node enrol`. Links inside them are still not followed.

**Test.** `testing/processes/cases/recovery/linked-data-directory-stays-root-owned.py`.
