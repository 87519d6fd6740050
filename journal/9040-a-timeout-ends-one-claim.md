# A timeout ends one claim, not the payment

**Problem.** A restored payee showed a paid payment as *lapsed* ([8140](8140-a-second-look-at-restores.md)). Its first lock had timed out with a nearer payment, and the lost phone
had claimed it again in its next channel. The towers had lost the pages that said so, and the restore read the first lock's timeout as the payment's end.
A file that a restore had superseded gave the same wrong answer with no page lost, which nobody had listed.

| Option | Result |
| --- | --- |
| *Elsewhere* if the diary is known to lack pages (8140) | The test still failed. The chain can be read before a relay's bookmark shows the loss |
| The same, and keep the close open until every relay has answered | Not built. It needs a wait with a bound of its own, and a relay that hides its bookmark still gets *lapsed* |
| Never *lapsed* by a timeout after a restore | Sound, but it gives up the usual case, in which a phone is lost in mid-claim and its relay closes at the deadline |
| **Ask only the chain** | Chosen |

A second claim needs a later channel, which opens only after this one's commitment, and a reveal before the payee's deadline. So a timeout proves a lapse if the commitment came at that deadline or later,
or if no other phone has had the words since it came. Otherwise the payment ends as *elsewhere*, and a page that is found later still corrects that. The rule rests on no tower and no relay, and nothing waits.

**Cost.** A payment that really lapsed is *elsewhere* if its channel closed before both its deadline and the restore, and no page tells of its end. The balance is the same.

**Tests.** `a_paid_claim_does_not_lapse_in_a_restore_that_lacks_its_last_pages` now passes, and also demands that the nearer payment is still *lapsed*. `a_paid_claim_does_not_lapse_in_a_file_that_a_restore_has_superseded` is new.
