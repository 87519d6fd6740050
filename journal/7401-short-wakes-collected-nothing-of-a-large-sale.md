# Short wakes collected nothing of a large sale

A run on real sockets found this cost of [6500](6500-a-sale-in-notes-moves-as-one-payment.md): at 8 kbit/s, wakes of 20 s could collect nothing of a sale in many notes.

**Cause.** A whole purse is 48 notes. In the simulator's trace, their letters take 14 s to read, their names and releases 5 s to send, and the draft 3 s more.
A wallet forgets its letters with each session, and the relay gave back the locks of an unsigned draft. So each wake began again.

**Fix.** A draft has only whole sales. Its notes now keep their locks as one, for the next greeting's draft only: up to 64, if all are shown, and far from the cutoff.

| The shortest wake that collects a whole purse, simulated at 8 kbit/s and a round trip of 1 s | before | after |
| --- | --- | --- |
| For an order | 23 s | 18 s |
| With no order | 18 s | 14 s |
| Accepted, and submitted by the trader | 21 s | 21 s |

| also considered | result |
| --- | --- |
| The notes keep their locks until the phone names them | Built and removed. A phone names a sale bit by bit, and a part was claimed. |
| After wakes in vain, the sale goes note by note | Not built. It could be paid in part again. |
| The wallet stores letters that it has read on a narrow link, and says so. The relay then sends only their digests | Untried, as it needs new messages and a stored record. Of these, only it lets a wake that is too short for all the letters make progress. |

**Tests.** `a_sale_that_one_wake_has_released_is_claimed_in_the_next`, and `the_locks_of_an_unsigned_draft_are_not_parted_if_the_next_greeting_has_no_draft`, which failed with the first option.
In 240 random stories of cut wakes, no sale was claimed in part. Nothing was run on real sockets.

**Left.** One wake must still read and release a whole sale: `a_large_sale_is_collected_in_short_wakes`, whose wakes last 12 s.

Those stories also showed an older bug. The assignment of a whole purse takes 16 s to send, and a trader repeats it after 6 s. With two such sales she was paid after about 150 s, and in five stories not within 200 s.
Allowing for the upload before a repeat was built and removed: she then redialled four times, and was paid after 172 s. Test: `a_trader_submits_each_large_sale_once_on_a_narrow_link`.
