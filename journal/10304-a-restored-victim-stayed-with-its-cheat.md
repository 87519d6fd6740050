# A restored victim stayed with the relay that had cheated it

**Found by** an independent test of closes and restores, in 2 of 17 cases. The wallet had its money, but did not know of the penalty, and opened its next channel at the same relay.

**The causes.** A wallet called a relay's commitment revoked only if it had that state's secret. A diary has no secrets, so with no backup a restored wallet called the commitment unknown, though it saw the penalty take the vault.
And only the list of ended channels remembered who had cheated. A restore does not follow a channel that the diary calls over. So a restored wallet could go back to that relay at its next move.

**The fix.** A commitment whose vault a penalty has taken is revoked, as that spend shows the secret. When such a close is over, the diary names its relay, and each chapter repeats that.

**Tests.** `a_restore_reads_a_breach_from_its_penalty` and `a_restore_knows_who_cheated_in_a_channel_that_is_over`. The first cause fits what was seen, but the two cases were not repeated on real processes.
