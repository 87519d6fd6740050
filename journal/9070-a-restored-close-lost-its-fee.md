# A restored close lost its fee for a moment

**Problem.** P43 failed once in the part `market`: after `restore --history`, a `closing` line had a fee of 0 on its own day, and its fee of 7 on the day of the restore.

**Cause.** A backup leaves out a line that can still change, so the line came from the diary, with its fee. In the same turn the books followed the restored channel's close,
and wrote the fee that the new file had seen on the chain, which was none yet. A new row has no revision. The chain's answer then raised the fee again, and that was a revision of today.
The history backup played no part: a restore from the words did the same.

**Fix.** The books already had a counter, outside the history, for the fees that a file has seen of a close whose line is the diary's. Every such close now has it.
The line's fee falls only when that counter falls, which takes a reorg. Waiting for the chain before the line is entered was the other option, and would hide the line while the chain is out of reach.

`a_restore_never_takes_a_fee_off_a_close_that_is_under_way` looks at every turn of three kinds of restore, and failed without the change.
