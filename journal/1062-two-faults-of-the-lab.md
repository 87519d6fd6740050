# A cheat with a live state, and a sleeper that woke

Both were found by the tester of outages. Neither is a fault of the product.

**`cheat` published a state that the relay could not punish.** The thief took a later update for proof that the phone's revocation had arrived. But a draft comes
before the revocation, and the phone signs it in the same flight. If that flight was lost, the audit reported an unpunished breach. The proof is now the relay's signature on the later state.
The simulator's thief stays as hasty as it was: three tests of such states failed without it, and its check asks the relay what it can punish.
Test: `a_scripted_cheat_takes_only_a_state_whose_revocation_has_arrived`.

**`scenario outage --scale 0.2 --seed 3` closed another phone's channel,** four seconds before the outage. That phone got a payment with a cutoff 7 blocks away, woke for 258 ms, and
slept in mid-claim. The close was right: the relay's money stood in a lock that it could not take back otherwise.

The script was wrong. `--expiring-share` is for payees that sleep through the expiry, but the generator took a phone that had yet to connect, in a script's first seconds, for one that slept.
Test: `the_payee_of_a_short_expiry_sleeps_through_it`. The scenario's limit is as it was.

**Cost.** A seed gives another script than in 0.6.0, if it had such a payment.
