# What the archives of 0.9.0 hold

**Problem.** 0.9.0 stores things that no archive had: a registrar's numbers and passes, contacts, a relay's passes and sums for the day, channels in pieces, blank states and four replicas.

They went into the two markets, which run on addresses of their own so that their tests do not queue behind those of 0.8.0. The tests first assert that the archive has the thing, as a script that depends on timing could miss it.
A blank state stands only if a trunk lock is late, so the script pauses the payer's relay and kills the payee in that wait.

**The first archive of cut claims lacked its main case.** `cut.sh` took a payee's first eight cuts. With 0.9.0 none of those fell after the reveal had left, and `towers_claim_for_a_sleeping_payee` failed as it found nothing to claim.
The first two cuts leave the same channel as the next two, so the script now takes the third to the tenth. The test is as it was.
