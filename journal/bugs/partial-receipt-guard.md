# The receipt test saw too few partly played bursts

**Found by** a review of the release's last commit. `each_receipt_equals_the_count_of_played_frames` requires over 3 partly played
bursts, so that it cannot pass on whole ones alone. That guard failed at 15% loss, and was changed to a sum over 15% and 30%, which 30%
satisfies by itself. Nobody had traced the failure.

**Cause.** Repair had improved. We suspected that whole bursts were now dropped, but the run plays all but 2 of its 14,346 pairs. These are
the missed pairs of the same scenario without recorders, for seeds 0 to 7:

| Commit | Missed pairs | Mean |
| --- | --- | --- |
| Before `3a3865e` | 17, 11, 9, 9, 9, 10, 7, 25 | 12.1 |
| `3a3865e` | 8, 10, 12, 8, 11, 9, 7, 24 | 11.1 |
| `ac9427c`, with more NACKs in the last round | 7, 1, 9, 4, 9, 4, 2, 17 | 6.6 |

The test checks a third of the bursts. At the release, seeds 0 to 11 have 0 to 4 partial receipts each, 21 in all, and only one seed has over 3.
No receipt was wrong: the guard required the product to lose speech.

**Fix.** Each loss rate has its own guard of over 3 again. The one at 15% counts twelve seeds, the original among them, and each receipt
of each seed is compared. It costs about 4 s.
