# A removed relay forgot its removal

**Found by** a tester's reading of the code. It was down when it was removed, learned of that later, and ran as a member after a
restart with no control node.

**Cause.** The control node's notice was only in memory.

**Fix.** The relay stores it, under a new key that 0.2.0 ignores.

**Wrong guess.** The first script removed a running relay, and passed without the fix.

**Test.** `testing/processes/cases/nodes/removed-relay-forgets-removal.py`.
