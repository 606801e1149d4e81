# A recorder that was full during a CA rotation left unverifiable files

**Found by** an independent test of the operator's tools. Its successor reported every moved file as damaged.

**Cause.** Below `min_free_mb`, it did not write its key list under the new CA.

**Fix.** That small file is written first, whatever the free space.

**Limit.** A `data_dir` that takes no write at all from the rotation until the replacement still has no such list.

**Test.** `full-recorder-loses-recordings-after-rotation` in `testing/processes`.
