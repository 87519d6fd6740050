# A diary that is written before it is read

`a_restored_phone_shows_a_delivery_once_though_its_diary_comes_late` ([journal 3120](3120-five-finds-of-the-promise-check.md)) failed once in CI, and in 13 of 40 copies that shared four cores. It had two races.

**The wallet's.** A restored payer tells of a delivery if the diary's last state still has its hold. If the towers were down at the restore, the wallet's own first page could reach them before it read.
That page has the backup's state, with no hold, and counted as the last. So neither phone gave the event. The wallet's own volume no longer counts there.
`a_restored_payer_is_told_of_a_delivery_though_it_writes_its_diary_before_it_reads_it` plays that order, for a cut at each frame.

**The script's.** It killed its only tower one second after the payers woke. With wakes 920 ms late or more, a payer signed its hold away and was lost with no page stored, in 9 of 9 runs.
The payment then ends as *elsewhere*, which is a known issue. A script cannot wait for a page, so every payer is now cut off before it signs. The later cuts are left to the simulator,
in the test above and `a_payer_that_is_lost_as_it_hears_of_a_delivery_is_told_after_its_restore`.
