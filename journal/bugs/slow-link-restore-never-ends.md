# A restore over a slow link uploaded to every node, and never ended

**Found by** an independent test of the manual's commands. A 7 MB backup on a 2 Mbit/s link exited with 4 after 173 s and 43 MB.

**Cause.** The liveness probe and the HTTP/2 ping wait behind the body. The client took the node for paused after 350 ms, and
closed the connection after 5 s.

**Fix.** The probe's limit grows with the body, up to a third of the timeout; a node whose response is arriving counts as alive;
and the ping may take the whole timeout.

**Cost.** A node that pauses during a large upload is left later.

**Regression.** At first, any response that had begun counted as alive, so a download from a node that lost power never moved on. An independent test of
this fix found that (`download-does-not-fail-over`). Bytes must now keep arriving.

**Test.** `backups/slow-link-restore-never-ends` in `testing/processes`.
