# A fee rate that stuck

On a busy machine `tallyfern up` sometimes never became ready: six clusters in one run of the command tests, and none of 16 started by
hand. One relay asked for a trunk at every block, and the other refused each time and logged nothing.

The first guess was that the silent relay had stopped following the chain. It had not. To spare the chain a request, a relay took a fee
rate only while it had a close, and later also while it had a caller. Its driver passed on the last rate that it had read, which at
first was 0. The probe that asks whether a relay serves is a caller. If it was there at exactly one block, the rate stayed 0. The relay
then split its only coin with no fee, the chain refused that, and the coin was reserved again at each try.

A rate from a spell of high fees stuck in the same way, and stopped all splitting.

| Option | Verdict |
| --- | --- |
| Start at the usual rate | Ends the hang, but not the stuck high rate. |
| Also read while the rate is unusual | One more condition, and the next use of the rate would need another. |
| Read at every tip | Chosen, with the usual rate at first. It costs an idle relay one small request a block or a second. |

Both cases are tests on real processes, and both hang without the change. The simulator never met the first, as its relays have their
coins before any caller comes.
