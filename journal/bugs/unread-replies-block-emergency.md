# A control-socket caller that read no replies lost its later commands

**Found by** an independent test of the clients.

**Symptom.** A program only wrote to the socket. After 268 presses, each command was ignored, `emergency` too. 0.2.0 does the same.

**Cause.** The reply thread blocked on the full socket, and then the reader blocked on the full queue.

**Fix.** A write times out after 2 s, which ends that connection's replies. Its commands continue.

**Tests.** `emergencies/unread-replies-block-emergency` in `testing/processes`, which failed before.
