# The relay search, and the overload test that it failed

**Found by** `overloaded_relays_still_repair_priority_speech`, which fell to 99.17% on seed 2 with
[the relay search](fallback-stalls-on-dead-relay.md). The search was reverted for that, and is now back unchanged.

**Wrong guess.** We suspected that the search took an overloaded relay for dead. It only redraws the random numbers.

**Cause.** At the start of an overload, a relay sends only pongs and priority speech. Ordinary listeners then request each missing frame.
An `Overloaded` record stopped their NACKs for 100 ms, but the frames that would repeat it were not being sent. Over 10,000 NACKs a second
kept about 800 datagrams in the sockets for up to 1 s, so priority speech waited there too, and played over 100 ms late.

**Fix.** The primary's record holds until its next datagram, for up to 500 ms.

| Priority speech on time, seeds 1 to 24 | Seeds under 99.5% | Worst |
| --- | --- | --- |
| No search | 6 | 98.39% |
| Search | 7 | 97.48% |
| Search and this fix | 0 | 99.81% |

A later change of timing took one seed to 99.14%. Listeners now also send no NACKs while the whole link has been silent for 100 ms and a ping is
unanswered; the worst of 20 seeds then had 99.71%.

**Cost and limits.** A listener whose overloaded primary then crashes requests frames only from its standby for up to 500 ms. Priority
speech is still late in about the first 400 ms of a sudden overload, until each listener has had a pong.

**Tests.** `nacks_do_not_prolong_an_overload_on_any_seed`, in the simulator.
