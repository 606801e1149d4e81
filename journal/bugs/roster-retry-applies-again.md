# A roster's retry applied again

- **Found by:** an independent test of the clients.
- **Symptom:** A roster changed nothing, and its retry reverted a later move. The same key also applied another file.
- **Cause:** An empty plan stored no key, and the file's digest was part of the key.
- **Fix:** The digest is the command's intent, and the key is the client's. An empty plan commits a line in the
  administration log. Keys that release 0.2.0 stored are still recognized.
- **Rejected:** An empty change would take a version, and earlier builds reject one.
- **Cost:** An empty roster takes a commit. A program that reuses one key for different files gets a conflict. During an
  upgrade, an old control node does not recognize the retry of a roster that a new one took.
- **Test:** `roster_key_has_one_result_even_if_the_roster_changes_nothing` in `crates/quayvox/tests/ctl/identity.rs`.
