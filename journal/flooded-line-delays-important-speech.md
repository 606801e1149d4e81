# A flooded line delayed important speech

**Found by** running the full-line test on many seeds: in 12 of 32, important speech was under 99% on time, at worst 38%.

| Cause, from traces | Fix |
| --- | --- |
| A flood took trunks down. Each short detour restarted the least transit time, behind the queue | Only a detour through a third site has its own minimum |
| Reports were so rare that each looked like an outage, and the line stayed `Clear` | An outage limits the line, and a second one within 1 s halves its load |
| Trunks that were down, or not yet synchronized, got all copies | One copy, and none before the first round trip |
| Each outage of 1 s caused handshakes and tunnels. Their lost messages left the two ends with different keys | On a limited line, both wait 3 s. A tunnel on a known detour does not wait, because alerts need it |
| A full queue dropped only the other sender's datagrams, so this one took it for a longer route | A delay over 60 ms that grew in steps is a queue. An accepted delay is revoked by heavy loss, or by a probe that finds no capacity |

Now 4 of 32 seeds are under 99%, at worst 94.6%. The changes were measured in sequence, and none but the fourth clearly lowered the count by itself.

**Still open.** Those seeds lose speech in the first seconds after the flood starts. A trunk that is established behind a queue cannot see it until
it drains once. A sudden fall of capacity also still costs about 2 s: a line that is offered four times its capacity fills a queue of 100 ms in
33 ms, about one round trip, so only priority queueing in the routers can protect speech in that time.

**Cost.** After any outage, a line carries one copy for at least 5 s.

**Tests.** `no_queue_stands_on_a_full_line_on_any_seed`. `a_full_line_keeps_important_speech_on_time` remains an expected failure.
