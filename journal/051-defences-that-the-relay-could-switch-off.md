# No defence may hang on the relay's word

**Problem.** A review of the wallet asked, for each guard, which of its inputs the relay controls. Each answer
below became a test, which fails with its fix taken out.

| The relay | The wallet | Fix |
| --- | --- | --- |
| Signs a settlement, and never revokes | Saw no claim in its newest state, so never closed | It looks at the last complete state |
| Says that it is closing | Stopped its urgent close and its uploads | Only the chain ends them |
| Hangs up on each upload, or disowns the channel | Reset its route at each welcome, so never went direct | Records owed for 4 s go direct |
| Drops the upload and says *delivered* | Showed *received* for a claim that would time out | It waits for towers or the chain |
| Passes on a payer's forged token, honestly | Hung up on every greeting, for good | It ignores the token |
| Publishes a settlement that the phone had signed, and says *refunded in doubt* | Saw the hold absent, and gave out the token | A preimage counts when it is signed for |
| Closes unseen, splits, then returns the hold off chain | Forgot the state, and never took the hold | It keeps a state until towers cover it |

**Choices.** For the last, the phone could have refused every update until towers attest. Then an outage of
towers would hold up refunds, so it keeps the states instead: at most 63, and usually one for a round trip.

Waiting for towers opened a gap of its own. A payee that was cut off before their answer, and woke after the
timeout, no longer claimed a lock that its honest relay had left for it. Trusting *delivered* there would let a
relay bait the preimage out, so the greeting now shows the preimage as proof. The two `a_late_payee` tests
failed before that.

For *received*, the acknowledgements already reach the phone before the verdict, so the usual path is as fast
as before. A phone that was cut off between the two waits for one more upload.
