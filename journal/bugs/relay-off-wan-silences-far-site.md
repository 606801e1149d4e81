# A relay off the WAN silenced a far site

**Found by** an independent test of the core under network faults.

**Symptom.** With one line cut, and a talker's primary cut from all other sites, the far site heard 0 s of 10.

**Cause.** That relay needed two hops: its partner, then the third site. A carrier sent datagrams only directly, and carried a tunnel only
between direct connections.

**Fix.** The first carrier uses its own detour and its own tunnel. It knows that it is the first from the sender named in the inner header, so
nothing loops and no record changes. A relay also answers probes through the carrier that delivered them; without that, speech resumed after 1.26 s.
Moving headsets to the other relay was rejected: both relays of a headset may be off the WAN.

**Cost and limits.** A path of three hops is still not found. Relays of the previous release carry no second hop.

**Tests.** `detour::a_relay_off_the_wan_uses_its_partners_detour_within_1_s`, and the restart test after it.
