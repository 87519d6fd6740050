# After a relay's key was replaced, true tickets were called false

An independent test of the operator's tools found OP12. The payee seals the notice again, and took the relay's link key from her own directory. If only one phone had the new directory, tickets and notes were refused.
Both codes now end with the key that the buyer used, which makes them about 55 letters longer. Wallets of 0.7.0 pass over it. The payer stores the key with a payment as it offers it, as its directory can change before the promise comes.

A ticket may name any key, as the promise is given only once the payee's relay has opened the notice. No relay opens a bound note's notice beforehand, so a cheat could name a key that nobody has.
Bound notes under a key that the trader does not know therefore count as open. A ticket of 0.7.0 that fits no known key "cannot be checked", and is no longer called false.
Tests: `a_true_ticket_is_not_called_false_where_the_directory_has_another_link_key`, and `notes_that_are_sealed_to_an_unknown_key_are_funded_and_say_so`, which replaces the test of their refusal.
