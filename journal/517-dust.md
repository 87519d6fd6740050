# Dust hid a key's coins

Bug: chain 4

`coins` listed the first 10,000 by txid, so one transaction of dust hid a deposit, or a tower's fee coins.

**Fix.** The index is in order of amount, and the largest are listed. The work stays at 10,000 reads.

**Tests.** `dust_does_not_hide_a_keys_coins`, `coins_that_were_stored_in_order_of_txid…`, and the tower's `…though_it_was_sent_dust`.

**Costs.** The chain's format is 2. The first start moves the old index, 50,000 coins to a write, and goes on after a crash.
