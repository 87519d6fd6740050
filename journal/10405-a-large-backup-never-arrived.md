# A large backup never arrived

**Found by** an independent test of the limits of size, on real processes.

**How it showed.** A firm with 8,000 wages held, with long memos, was restored. Every order was then refused for good, while each `sync` exited with 0.

**Cause.** The relay queued the whole backup in one turn. A phone's link takes 2 MiB, and ended at once. A sync does not wait for a relay that has failed, and did not report it.
A backup was also cut at 4 MiB, which a channel's own payments can exceed. That left a doubt for good.

**Fix.**

- A greeting has at most 1.5 MiB of the backup, and then `ComeBack` in place of the welcome. The wallet dials again at once, and names the hash of what it has, as it already did after a cut.
  So the bytes are of one snapshot, nothing overtakes them, and the relay keeps nothing between two portions. A backup whose start has changed begins again.
- The build asserts that a portion fits a link's queue, and that a backup holds all the records of a channel at their longest. That takes 16 MiB.
- While orders are refused for want of the backup of the lost phone's relay, a sync is unfinished, and names that relay. That ends if the relay is retired or abandoned, or the channel ends without it: by the exit, or by the lost phone's own close. At first the last was missed, and every sync of a wallet with all its money failed.
- The wallet compared all that it had with the stored start at each frame of 1 KiB. It now counts the stored bytes.

**Not chosen.** Sending as the link drains keeps each snapshot in the relay's memory for as long as a slow phone reads, and needs a bound and a queue for those. Acknowledgements would too, and apps of 0.9.0 send none.

**Tests.** `a_firm_with_a_whole_payroll_held_gets_its_backup_and_can_pay_again` lets no turn overflow a link's queue. At first it cut such a link, and passed without the fix, as the simulator delivers the frames before a cut. `a_sync_is_unfinished_while_a_backup_is_missing` and `a_sync_waits_for_no_backup_once_the_lost_phones_own_close_has_paid` are the others.
The first ran for 9 s in a draft, which ended before the relay's close had confirmed. It now stops as soon as no doubt is left, and gives up at 60 s. Neither number is a promise's.

**Cost.** Each portion takes a dial, and the relay builds the backup again for it. An app of 0.9.0 waits until its link has been idle for 90 s before it asks for the next, and still takes no backup over 4 MiB.
A relay that lies can make a restored phone download 16 MiB where it was 4, and as much again by changing the start.
