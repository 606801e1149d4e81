# A flooded line delayed important speech

**Found by** running the full-line test on many seeds: in 12 of 32, important speech was under 99% on time, at worst 38%.

| Cause, from traces | Fix |
| --- | --- |
| A flood took trunks down. Each short detour restarted the least transit time, behind the queue | Only a detour through a third site has its own minimum |
| Reports were so rare that each looked like an outage, and the line stayed `Clear` | An outage limits the line, and a second one with no recovery in between halves its load |
| Trunks that were down, or not yet synchronized, got all copies | No second copy, one ingress on a limited line, and nothing before the first round trip |
| Each outage of 1 s caused handshakes and tunnels. Their lost messages left the two ends with different keys | On a limited line, both wait 3 s. A tunnel on a known detour does not wait, because alerts need it |
| A full queue dropped only the other sender's datagrams, so this one took it for a longer route | A delay over 60 ms that grew in steps is a queue. An accepted delay is revoked by heavy loss, or by a probe that finds no capacity |

Any change of timing redraws the failing seeds. With these fixes, successive builds had 4 to 10 of 32 under 99%, at worst 70 to 97%, so the
gain is modest, and no single change's share of it is established.

**Still open.** Those seeds lose speech in the first seconds after the flood starts. A trunk that is established behind a queue cannot see it until
it drains once. A sudden fall of capacity also still costs about 2 s: a line that is offered four times its capacity fills a queue of 100 ms in
33 ms, about one round trip, so only priority queueing in the routers can protect speech in that time.

**Cost.** After any outage, a line carries one copy for at least 5 s.

**Regressions,** found by an independent review and fixed. Two short outages shed speech on a fast line; a recovery between them, or loss in only
two reports, now shows no congestion. With all trunks down, only the first ingress got frames, even if it was dead; a clear line now uses both.

**Tests.** Those in `capacity.rs`, `short_outages_of_a_fast_line_shed_nothing` and `a_one_way_cut_keeps_the_working_direction_with_either_ingress_dead`.
A test that required 90% on 15 seeds passed by chance, and was removed: it ran a subset of the seeds of the expected failure.
`a_full_line_keeps_important_speech_on_time` remains an expected failure.
