# A funding with a coin that does not exist

K77 was a limit in the threat model. A relay could sign an opening with a made-up coin, at no cost, and the phone paid 114 to call it off.

A phone that brings coins now signs only once the chain has the relay's. A design review had suggested that. The chain's `Outputs` gives no key, so a relay could name a stranger's coin, and the new request `Unspent` checks the key too.
After eight answers without the coins, the phone goes to another relay.

The question goes out beside the `Commit`. At first it waited for the pause between questions, which stranded a payee whose wakes last 1 s, so it now goes at once.

Splices are not checked. That would slow each top-up, and a stuck splice costs the phone only the close that any refusal to serve does. A reorg that takes the coin after the answer still costs 114.

Cost: one more question to the chain in each opening with coins. The chain's nodes must be upgraded before such a phone can open a channel.

Test: `a_relay_that_offers_no_coin_or_a_strangers`. The tests of stuck fundings now run on a chain that finds any coin, as if a reorg came just after.
