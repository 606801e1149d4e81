# Files that reached a successor after a CA rotation were unreadable

- **Found by:** An independent test of the fix in `rotation-invalidates-recordings.md`.
- **Symptom:** Each moved file was "tampered with". The same followed if a recorder's disk took no write during the rotation.
- **Cause:** Only a retired CA had certified their key.
- **Fix:** Control nodes already record the key with which each node enrolled. They now keep a recorder's record after its removal, and send those hashes to each recorder, which accepts the keys and adds them to its list. A retired CA still certifies nothing.
- **Cost and limits:** Two optional fields. A start reads two headers of each stored hour once more. A removed recorder's key stays valid for files that someone puts into a `data_dir`. A recorder that was removed under 0.2.0 has no such record; see [those files](orphaned-recordings-are-unreadable.md).
- **Test:** `recorders/late-moved-recordings-are-unreadable` in `testing/processes`, an expected failure before.
