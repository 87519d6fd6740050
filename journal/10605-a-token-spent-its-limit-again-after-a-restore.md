# A token spent its limit again after a restore

**Found by** an independent test of the wallet's clients.

**How it showed.** A token spent its daily limit after the nightly backup. The firm restored the wallet, put the backup back and kept the token, which then spent the limit again.

**Cause.** Only the office had the charges, and a lost one was made good only if its call was repeated.

**Fix.** An office that does not match its mark notes a gap. Before a limited token is next charged, it is charged for each keyed order of the last day that the office lacks.
That is repeated until the restore has heard all its sources, and each order counts once. Orders with typed or drawn ids are the owner's, and do not count.

**Test.** `a_token_is_charged_once_for_what_it_spent_after_the_backup`.

**Cost.** For a day after a restore, a token also pays for other tokens' lost orders. Its first call reads a day of the history.
