# Lists and queues that end for their size

## A merchant's relay of 0.9.0 "had not answered"

**Found by** an independent test of dockets. A merchant with thousands of payments pending was restored four times at a relay of 0.9.0. Every sync then failed within a second, and once her history lacked the 450 lines that had been pending.

**The cause,** by reading and by one trial. A backup lists each pending letter once for every channel that the relay still has, so it grew with each restore. A relay of 0.9.0 sends a backup whole, and a phone's queue ends the link at 2 MiB. The new relay sends it in portions.
The script showed it again at the fourth restore, in both of two runs. In the second the relay was then restarted with the new program, and the next sync succeeded. Neither run lacked lines. By reading, those are the ones that only the backup has, and they come with it.

Nothing was changed, as the upgrade's steps put relays before apps. That step also covers the new app that cannot dial towers at an old relay.

## The other lists

Each `take` and `truncate` with a fixed bound in the servers, the wallet and the commands was listed, and those that touch money or history were read. So were the messages that can fill a phone's queue. None of this was run.

| Kind | Examples | What happens to the rest |
| --- | --- | --- |
| Pages or rounds | Backups, letters, outcomes, verdicts, waivers, repairs, closes in a block, coins of a deposit | It follows |
| A cut that is told | A backup's payments and channels, a withdrawal's sources, a restore's sightings, a customer's payments | A doubt, or a count beside the list |
| A stated limit | Eight earlier relays, four receipts of a payment | The manual has the first. The second keeps the latest |

One kind neither pages nor fails with its cause. The phone says one message for each payment in a single turn, when it asks for the verdicts of a closed channel, vouches for those claims, or lets its relay forget payments whose pages were late.
From about 25,000 pending payments on, that is more than its queue holds, and the link ends. The questions also go again in each block, whether or not a narrow link has carried the last ones. It is in the known issues.

Refusing claims while many are pending would bound all three, but a relay that withholds verdicts could then stop a merchant. The likelier cure is to hand a turn's frames over only as pongs show that the link has drained.
