# Three words ahead of their commits

**Problem.** A payment across a trunk waited for ten commits in a row, of 24 ms each when sites are 20 ms apart. Three of them protect nothing. A prototype gained 25 ms on each of the release and the preimage, and 23 on the verdict.

| word | waits for | because |
| --- | --- | --- |
| A first release | The link's first frames | It is the payee's token. A deposed leader's only gets a lock that its successor gives back |
| The preimage | The same | Towers have the claim's record, so the payee is paid even if this leader's memory is lost |
| Another relay's *delivered* | The turn in which the phone last had news, or the preimage came | That relay has committed it, and says it again to a leader that has the preimage |

The verdict must wait for the preimage's commit. A new leader without the preimage would never ask for the verdict, and would close over a claim that a sleeping phone has shown as received. The prototype lacked that.

**No new message.** A release also gave up a lock that had gone with a closed trunk (R2), which only a committed word may do. The plan added a second kind of release for that.
`Unclaimed` already says just that, so a release now never does, and a repeated one has `Unclaimed` ahead of it. A payment whose lock went with a trunk thus waits for one refusal more.

**The greeting stays behind its commit.** It would gain 13 ms, and a turn with no writes would then let a deposed leader greet.

A refund's verdict and the relay's own verdicts wait as before. A verdict also waits if its phone has other news in the same turn, which is often so for a busy till.

**Its gain is not shown on real processes.** Three pairs of runs on a busy machine gave a p50 of 1,714 and then 1,706 ms, 1,769 and 1,967, and 1,829 and 1,674.
The later build also had other changes, among them the long hello, which puts an update ahead of the claim's. The simulator shows each of the three words leave with no commit.

**Tests.** `flights::commits` cuts the leader from its followers at the release, at the reveal, and at fifteen moments after that.
