# A new tab talked on a channel that the dispatcher had left

**Found by** an independent test of the console.

**Symptom.** After Talk here on a lift and then on the yard, a new tab selected the lift. F8 reached that crew, which also supervised the page.

**Cause.** Talk here keeps earlier speak rights, and the selection is stored per tab. A headset with no stored selection takes its first speak right.

**Fix.** A browser has no default channel. Starting it with a damaged state was considered, but that still selects a single former right.

**Cost and limits.** A new tab needs Talk here.

**Tests.** `test_a_new_tab_does_not_select_a_former_talk_channel`.
