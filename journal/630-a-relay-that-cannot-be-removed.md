# A relay that cannot be removed

Bug: K22, and an unsigned funding at a retired relay

`a_deployed_relay_is_replaced_while_its_phones_pay` failed about once in 100 runs: "0 channels, 0 trunks, 1 unfinished close".
The first guess was K22. It was wrong. The test was repeated with a build that printed what `remains` counts, and one run of 125
failed. The record was a trunk's funding that relay-1 had signed as host, and whose guest never answered. `deploy apply` restarts
relays, which can cut such an opening.

## An abandoned funding

Its record goes only once an input is spent, as the guest could still sign it. A serving relay soon reuses its coin. A retired one
never does. So a retired relay now pays one of its own coins in it to itself, and the record goes 100 blocks later. The same holds for
a phone that vanished in mid-opening. It costs one fee for each coin. If no input is a free coin of the relay's, it waits as before.

Tests: `a_retired_relay_voids_a_trunk_that_only_it_has_signed`, `a_retired_relay_voids_a_funding_that_only_it_has_signed`.

## K22

A phone that has moved owes its old relay a visit. The visit counted as made whenever the greeting had no news. But a relay that
reads the chain later than the phone has none yet. Three ways were found, and each kept the channel for 60 days:

- The payee claimed on chain, and the relay had not seen the preimage.
- The payer had dropped an offer that it never signed, and the relay had yet to end it.
- The relay still took the channel for open, and so ignored the visitor's word as an old copy's.

The greeting of a phone that names no channel now has a `LookAgain` in each case, and the visit stays owed. A new message would
have been clearer, but a wallet of 0.4.0 could not read its frame. That wallet ignores this one, and so keeps the fault.

It costs more visits while a close has an undecided payment. A wallet still gives up after 32 tries, and one that never wakes again
leaves its channel for 60 days.

Tests: `a_payee_comes_back_…` and two `a_payer_comes_back_…`, in `flows/departures.rs`.
