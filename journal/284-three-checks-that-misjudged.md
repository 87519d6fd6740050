# Three checks that misjudged

In each seed the product did what the protocol names. Each change has a scripted test that fails without it.

| seed | what happened | the check now |
| --- | --- | --- |
| 12054772 | A phone closed over a short claim that a paused relay had stalled for 5 blocks. We first blamed the twin's restore for the close. In fact the check took the claim locks from the first copy to store the channel as closing, which was the twin's old file. | Takes them from the handset that published. No copy can supply another's cause, so this is also stricter. |
| 12018264 | A retired relay closed a channel that its phone had signed and never seen confirm. The check knew that cause only for channels that a phone had stored. | Allows it for any phone's channel, and still for no trunk. |
| 10047060 | The wallet warned that a reorg had cancelled a withdrawal (journal 269). Every warning was a finding. | Compares this one with the chain. |

The warning passes only if, as it is shown, the history has a cancelled withdrawal, the wallet's unspent coins do not cover it, a close is
unfinished, and the chain has a closed channel of the wallet whose funding or close a deep reorg undid. At the end the chain must not have
paid it. Carrying the withdrawal out was not built, for the reason in journal 269.

The test of that warning had asserted the finding. It now asserts a clean run, and that a planted warning and a late payment are findings.
