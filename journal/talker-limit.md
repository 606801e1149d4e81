# The talker limit, and duplicate credentials

## Talker limit

Listeners mixed the first 16 talkers. Sixteen quiet open microphones hid a loud seventeenth, with no cue, and 100 talkers cost each listener 9 Mbit/s.

Each frame now has a 3-bit level. It is measured before gain control, which would make all talkers equal, and any speech ranks above any noise.
A level is held for 1 s, through the pauses between words.

| Option | Result |
| --- | --- |
| An incumbent wins a tie | Rejected unbuilt: two relays would keep different talkers, so some listeners would miss one who gets no cue |
| The earlier burst wins a tie | Chosen. Relays agree, unless bursts start within their clock error. With 16 simultaneous starts, two talkers got the cue, not one |
| Rank per channel in the relay | 40 talkers in one channel cost a listener 16 streams, and in two channels 32 |
| Also rank per listener | 40 talkers in 40 channels cost 16 streams. It is a scan per pair, so only listeners with more than four channels have it |

A talker who is left out only for a listener of several busy channels at first got no cue, because the talker's own crew hears the speech.
[It now does](bugs/unheard-talker-gets-no-cue.md).

## Duplicate credentials

Two clients on copies of one file evicted each other, and each played 87%. The first design put a run's id in `Attach`. A dead run's delayed
`Attach` could then switch off its successor for good. The id now follows `Attached`, which shows that its sender is running. The replaced
headset decides, from both uptimes, because two relays may see the attachments in opposite orders. It keeps running, with its link alarm: a service
manager would restart a client that exits, and the evictions would resume.
