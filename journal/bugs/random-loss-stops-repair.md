# Random loss was taken for collisions, which stopped repair

**Found by** a comparison of `peak` with 0.2.0.

**Symptom.** On real processes, 99.992% was on time, against 99.997%. Ten simulated seconds gave 99.956 to 99.975% in three seeds, against 99.995 to 99.997%.

**Cause.** The [collision detector](repair-collapses-cell.md) allowed two standard deviations of sampling error, but tests again at each report. 14 of 1,000 links with 5% random loss in both directions passed it, and then sent no copies or NACKs.

**Fix.** It allows over four. Five seconds of `peak` rose from 99.966 to 99.996%, as with the detector off. The lossy cell of hidden headsets keeps its mean of 78% over six seeds.

**Tests.** `random_loss_is_seldom_taken_for_collisions`.
