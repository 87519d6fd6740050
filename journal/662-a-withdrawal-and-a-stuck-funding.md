# A withdrawal of everything was cancelled beside a stuck funding

Bug: new, from the fix of K19 (565)

A wallet's first funding never confirmed, and its user withdrew all of the deposit. The withdrawal waited for that coin to be 100 blocks deep. Meanwhile the wallet
called the funding off, for a fee, and then had too little: "nothing was withdrawn, as the chain lacks the wallet's coins". A smaller withdrawal was paid early, as the
cancellation's change counted as the wallet's own coin. The one test of this scene had been changed to bury its coins first, and so saw neither.

A funding is now not called off while a withdrawal waits for its coins to be deep. The withdrawal then does that itself, as it did before 565.

Tests: `a_withdrawal_of_all_of_a_new_deposit_is_paid_though_its_funding_is_stuck`, `a_withdrawal_from_a_new_deposit_waits_across_restarts_and_is_paid_once`.

Cost: the smaller withdrawal waits its 100 blocks too. If the funding confirms in that time, the channel pays it.
