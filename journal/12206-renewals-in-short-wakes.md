# Two more faults of renewed orders

**Found by** an independent test of the clients. Both came with [10407](10407-a-short-wake-ate-the-time-to-collect.md).

## Short wakes renewed an order for ever

A wake spent four round trips on the lapsed hold, and made the new offer at its very end. That was cut, and had lapsed by the next wake.

An order counts the sessions in which its relay has called it lapsed. From the second on, its new offer waits for the next hello, or until the wake has lasted three more round trips. That wait doubles twice, so that wakes of one length cannot defeat it. The first renewal does not wait, as a slow link has no time to spare.

| Round trips in each wake | Wakes until it is saved, before | Now |
| --- | --- | --- |
| Up to 3 | Never | Never |
| 3.3 to 4 | Never | 3 |
| 4.3 to 5 | 3 | 3 |
| 5.3 to 6 | Never | 3 |
| 6.3 to 7 | 2 | 2 |
| More | 1 | 1 |

The figures are the simulator's. In three round trips a phone never hears the towers take the record of the hold's state, so it sees no refund either. Saving the late offer as it is would take time from the payee, and a longer head start would put the refund off by more than 1%.

Test: `wakes_that_are_too_short_for_a_renewal_save_the_order_all_the_same`.

## An older file showed the order twice

A file from before the renewal knew the order by its lapsed hash, and the diary by its new one. After a restore in place it had two lines, and its last event said *elsewhere*.
A renewal keeps the line's number. So a queued order whose number, id, amount and payee the diary has under another hash is now that line. If the renewed offer is on no page, and only the backup has it, the file still shows both.

Test: `a_file_from_before_the_renewal_has_one_line_for_the_order_once_it_is_restored`.
