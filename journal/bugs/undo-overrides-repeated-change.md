# An undo overwrote a later move, setting or patch with the same value

- **Found by:** an independent test of the fix of [undo-overrides-repeated-mute](undo-overrides-repeated-mute.md).
- **Symptom:** A user joined Yard, and was then moved from Gang to Yard. The undo of the join left her in no channel.
  Repeated settings and patches were reverted too, and so was a repeated join after a rename.
- **Cause:** Only mutes, joins and leaves were compared, and their old names were resolved in the current routes.
- **Fix:** The replay resolves each later operation at its own version. `find_repetition` reports one that sets a
  membership, mute, setting or patch which the undone change altered. A later undo conflicts only by its effect, because
  it restates settings that it does not revert.
- **Rejected:** Any later operation on the same user or channel as a conflict would refuse unrelated undos.
- **Cost:** An undo that was recorded before all control nodes were upgraded is not marked as one. If it restated the
  settings of a user or channel, the undo of an older change to them conflicts.
- **Test:** `undo_conflicts_with_any_later_operation_that_sets_the_same_value` in
  `crates/quayvox/tests/ctl/identity.rs`. `changes_to_different_settings_can_be_undone_in_reverse_order` guards against
  false conflicts.
