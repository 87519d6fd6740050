# A relay burnt holds whose preimages came late

Found by the simulator, in `--cheat phone` seed 501000000480. A payer's channel had closed, and the payee claimed 27 notes at their timeout. The payer's relay paid all 80,000 to the miner, on an empty chain.
An honest payee that collects late in a long expiry has the same effect.

A bid rose fourfold each time that the window left had halved, counted from the split. But a relay can bid only once it has the preimage, so its first bid was 32 times the usual fee.
Time alone now raises a hold's bid only in the last 256 blocks: to 8 with 128 left, and to 64 with 32 left. It follows the going rate as before.

Test: `a_relay_pays_the_usual_fee_for_a_hold_whose_preimage_comes_late`.
