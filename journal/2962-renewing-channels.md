# Renewing channels, so that towers stop growing

Only a spent funding lets a tower drop a channel's records (R16). At 100 million updates a day, each tower grew by 440 GB a year for as long as channels lived.

A relay now splices a channel that is 90 days old and has had 100 updates. It is the splice that already brought older kinds of channel up to date, so the wallet and the towers did not change,
and the records go only when that splice is buried.

| question | choice | why |
| --- | --- | --- |
| Who asks and pays | The relay | It knows that no payment waits, and can keep a pace. The phone gains nothing that it could see |
| When | After a wake's last claim, on a fast link | In a greeting the phone may be about to pay. A phone that is never paid must deposit, which is a splice too |
| How many | Each relay's even share of 20 slots in a block | Two million channels need 0.5 in a block, and 40 million need 10 |
| When a slot is used | At the invitation | Counting signed splices would let a storm's phones all be invited within one round trip |
| The loss meter | Leaves them out | 555 a day at a relay of 50,000 phones cost 370,000, and would turn new phones away |

A payment that is made during a renewal waits its two or three blocks, as in a top-up ahead of need. The pace is kept in memory, so a new leader may take one block's share again.
It assumes the default of 2,000 slots. The tests are in the simulator, with an age of 150 blocks.

Towers still keep each spent tag for ever. Renewing two million channels adds 8 million of those a year, or about 250 MB.
