# An independent review of the reviews' own fixes

It took on journals 561 to 566, 570 to 573, 593 to 595, 600, 601, 610 to 613, and 620 to 625. Both of the 100-block waits broke: 661 and 662. No fix was undone.

The rest was only read.

| Fix | Result |
| --- | --- |
| The chain orders restores (561) | A number of 0.4.0 is lower unless its clock was past the year 2109, and a relay that answers corrects even that. Two restores in one block, with a relay out and a wrong clock, can still be taken in the wrong order |
| Backups (562 to 564) | Held. A published lock's amount is checked before the claim is settled, so the later burial shows no overstated letter |
| K18 (566) | While a claim waits, its relay can answer *unclaimed*, and it ends as *elsewhere* with its money kept. No honest relay was found to do so. No `sync` finishes during the wait |
| K19 (565) | The wait cannot be called off, gives no reason, and keeps `leave` and a new channel waiting |
| A letter that never expires (625) | It goes by the towers' low height. One tower cannot lower that far, as a quorum must agree |
| Tokens, old disks, reports (610 to 613) | Held. 612 serves no wallet now, as 0.4.0 speaks another version |
| Stores, sentries, coins (570 to 573) | Held. A compaction step with nothing to do now opens a file too, so it can fail for want of descriptors. That is not taken for damage |
| Commands (593 to 595), late wakes (600, 601, 620 to 624) | Nothing found |

## Changed tests

- `a_withdrawal_from_coins_is_paid_once_however_often_the_wallet_restarts` was eased, and that hid 662. Its first scene is back beside it, with the wait that K19 asks for.
- `a_signed_withdrawal_waits_for_its_undone_deposit_and_is_then_made` is stricter, though its withdrawal is no longer signed when the deposit is undone.
- The three users of `claimed_unseen` make the same assertions, and check *received* at their end.
- The tests in `halts.rs` keep the old one's control, and refuse the secret in both cases that first showed the bug. The case that they give up is an expected failure.
