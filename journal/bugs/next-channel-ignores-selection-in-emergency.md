# `next-channel` jumped to the first channel during an emergency

**Found by** an independent test of the clients. With the second of three channels selected and the emergency's microphone open,
it selected the first.

**Cause.** It advanced from the running burst's channel.

**Fix.** It advances from the stored selection.

**Test.** `testing/processes/cases/emergencies/next-channel-ignores-selection-in-emergency.py`.
