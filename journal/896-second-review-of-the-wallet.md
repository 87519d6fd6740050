# A review of the wallet's last fixes

Reviewed: [761](761-received-twice-after-a-short-reorg.md), 842 to 849, and 895. The bugs are in [897](897-a-lost-splice-that-won.md) and [898](898-a-withdrawal-paid-twice.md).

**Holds in rival splices.** `rival_splices` carries a hold through none, one and two later splices, with the payee before and after the reorg. None was both delivered and refunded.
After one reorg, 843's move to the winner changes nothing, as the winner's own opening moves the holds too. After a second reorg only it does:
`a_hold_moves_again…` fails without it. The checks excuse a relay's loss after a deep reorg, so these tests also ask what the payer has paid.

**`is_synced`, by reading.** `sync` promises only that nothing is left to collect, and the manual says so. The lab's rounds ask the balance too, and the simulator's drain asks what is left over.
`leave` still fails beside a pending payment, but gave a held one as the cause. It now names both.

**Changed tests.** Three were unmarked as they stood, or made stricter. Those that relied on `is_synced` ask the balance. The renamed `old_payments_that_a_backup_lists…` had
left the payments' listing untested, so its first name is back beside it, as an expected failure. The words alone cannot tell an old payment from a new one.

**Rejected: no receipt counts after a restore and a penalty.** That ends a handed-back payment as *elsewhere*. It also ends an honest victim's delivered payment so, against promise 1, and
`a_victim_that_is_restored_long_after…` fails. Comparing receipts with the backup's state is no help, as the liar chooses that state.
`…after_a_restore_and_a_penalty` is an expected failure. Its phone has the whole channel.

761, 844, 846, 848, 849 and 895 were only read, and nothing was found.
