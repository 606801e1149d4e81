# A recovery succeeded although no relay could follow

**Found** by a reproduction of a suspected bug. With every control node replaced since the backup, `recover --confirm` exited with 0, and acknowledged mutes had no effect.

**Cause.** Relays refuse removed control nodes. The forced recovery took those relays for absent.

**Fix.** A relay's refusal at a newer revision now blocks the confirmation. The message names the cause and the options: a newer backup, or stopping and replacing the relays, which loses the changes since the backup.

**Rejected.** Letting relays accept removed nodes: that is what revokes a control node.

**Test.** `recovery_cannot_be_forced_while_relays_refuse_every_restored_node`.
