# A listening browser caused false alarms during an upgrade of the relays

**Found by** an independent test of the supervision fixes. Headsets at a relay of 0.2.0 reported the browser as lost, and a
browser at such a relay reported the members at newer relays.

**Cause.** A new relay dropped the browser's records, although an old one lists it as a member. An old relay supplies no echo to
it.

**Fix.** New relays pass those records to other relays, and still to no session. The browser supplies a missing echo itself.

**Alternatives.** A new relay could add the echo on the trunk, but at a mixed site the old relay gets the headset's own copy
first.

Both went with the support for relays of 0.2.0.
