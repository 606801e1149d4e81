# Verdicts on tests that were changed after a failure

A review of the history found these. A reader who wrote none of them decided each.

| Change | Verdict |
| --- | --- |
| The [tone check](harness-tones.md) skips windows with a frame that starts late | The skip stays: concealment shifts the tone's phase, and the talker is still checked. But no test then decoded such a frame. `late_start.rs` in the audio crate does, to within 2 ms, where the tone check allows 5 |
| The seeded bug "continue after a majority has lost data" was replaced | The simulator found it in 1 of 4,000 seeds. With the same edit, five deterministic tests in the control crate's `damage.rs` fail, and CI runs those |
| 20 MB no longer had to arrive within 8 s | Restored on a line with no jitter, where it takes 0.84 s. With Wi-Fi's reordering it takes 10.1 s, paced or not, so that limit did not test pacing. That case keeps its limit of 11.5 s |
| [ns-3 got the model's TXOP limits](wifi-model.md) | As strict: the limit is an input, which must be equal on both sides. The 10% and the model are unchanged, and the first result stays on record |
| The ping test warmed up for 20 s, not 5 | Too long. A new link sends each frame twice for 6.3 s, by design, so 5 s counts those copies. From 7 s on, the counts are the original ones |
| The browser tests' tones moved to 2,200 Hz and above | As strict, with the same thresholds. Cues of 1,480 and 1,865 Hz lay within the measured 15 Hz of two old tones, and could pass for speech |
| Random seeds 14551 and 16215 had too little talk | No check was weakened: an invalid run exits with 1. Both are valid and pass now. Why they were not is unknown |
| The soak's ratio for control disks became [bytes per change](storage-growth.md) | Stricter: it fails a leak of 0.12 MB in 20 minutes, where the ratio allowed 0.24 MB. **Open:** the valid soak [misses it](independent-check.md#the-soak-and-the-random-seeds) |
| Three [crash cases of the disk](disk.md), and suspend, had no test | Suspend has one in the node crate's `tests/clock.rs`. A crash while the file is created has one now. **Open:** the two cases of the page cache need a block device that loses or fails writes |
| Two `unrecorded_audio` violations in an [overloaded CA rotation](ca-rotation.md) | **[Probably the detector](bugs/concealment-adds-carrier.md);** the checker is unchanged. With every listener decoding, none occurred in seven simulations with up to 30% loss and 300 ms of jitter (740,000 pairs), or on real processes with 41% of timers late (171,000). Those had no rotation, and far fewer headsets |

## Changes since 0.2.0

A reader who wrote none of them read each hunk that removed an assertion or a number.

| Change | Verdict |
| --- | --- |
| The `recording` checker's excuse for a burst with no known end | **Weaker, and restored.** It stopped excusing later bursts, but began to excuse frames before the stored start. `a_missing_end_excuses_no_earlier_frame` failed until the old condition returned. With it, 1,500 random seeds pass |
| The test of a link alarm's excuse lost its case of a headset that had not restarted | **Weaker, and restored.** The `alert` checker is stricter, but `liveness` still has that condition, with no test. `rebooted_relays_excuse_a_silent_route_only_if_its_headset_has_restarted` covers it |
| `no_queue_stands_on_a_full_line_on_any_seed` was added, and then removed | **Restored,** unchanged, and it passes. The expected failure that replaced it accepts any share of late speech. The margin is small, so a change of timing can fail it |
| A removal's acknowledgement has 500 ms, not 50 | Looser, as the cost of [a fix](bugs/stopping-removed-voter-costs-majority.md): the old limit required that bug. The commit keeps 50 ms |
| `a_longer_route_with_loss_seldom_sheds` lets 5 of 12 seeds shed | New, and replaces nothing. [That bug](bugs/longer-route-sheds-speech.md) stays open |
| A restore's version, a receipt's count over two headsets, an emergency's channel after a move, and receipts without recorders | As strict: each asserts the exact result of a changed rule |
| Two undo conflicts between unrelated settings | Now [allowed](bugs/undo-conflicts-with-unrelated-setting.md), with their own test. Three true conflicts replace them |
| The set-up of a delayed sign-in, an isolated majority, and an excluded node | As strict, with the same assertions |
| The browser's test of silence stops the other tone first | The same threshold; while both could play, it uses the threshold of hearing |
| The independent check's tones are in another order | As strict, with the same frequencies |
| The `liveness` and `false_effect` excuses, the receipts' guard, the limits for power save and floods, the ping test's warm-up, the earpiece's volume, and the independent check's stalls | Stricter |
