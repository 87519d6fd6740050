# A stopwatch for each payment

In the full-size storm the median payer waited 24 s at some relays and 1.3 s at others, and nothing that a relay reported said why. With fsyncs delayed by
0.9 s at the payer's relay, `status` said that all was well, and showed the wait at the payee's relay, which was healthy.

## Options

- **Trace lines,** as the prototype for the wait's report had. They need a join over all nodes' logs, and cannot stay on.
- **One stopwatch for each session.** A busy merchant always has some release out and some frame behind a commit, so all its time would go to whichever step is tested first.
- **A hook at each step of a payment.** That is seven calls in the handlers that the work on round trips will rewrite, and a forgotten one fails silently.
- **Reading the step off the records,** after each turn of a session that waits for something. This was built. Handlers only start and stop a watch, and one file knows what each state waits for.

A session with many payments is read less often, eight watches for each millisecond, so a till's backlog of 20,000 costs no more than a merchant's steady flow.

## Commits

A message waits for its turn's commit before it waits for its answer. The first idea charged each such step the latest commit's time. One stalled commit would then be
forgotten by the time that the phone answered, and the stall would be put down to the phone. The leader keeps its last 4,096 commits, and looks the step's own up.
The payee's relay commits twice more while a trunk lock is made, and those count as the trunk's. With its own disks slow, the six other commits still name it.

## Naming the machine

A trunk's time is booked to the other relay, and the towers' to their group. Every node also tells what its fsyncs take, so the nodes with slow disks are named,
or else the leader. The phones' step is never called the slowest, as it is most of every healthy wait.

A leader's totals die with it, so the lab asks every node each 5 s and adds up the differences. The same answers carry CPU time, memory and the machine's packets,
which gives a run on several machines its costs with no further link to the hosts.

## What it costs, and what it shows

Played side by side on `steady`, servers spent 0.1, 1.5 and 2.0% more CPU on a payment than at the commit before, and the leaders' logic 2.4% more. That includes the lab's questions.
The profile has 0.25% of the relays' samples in the watches' own functions.

| fsyncs delayed | the phones waited, ms | the relay's steps, ms | named |
| --- | --- | --- | --- |
| 0.9 s at the payer's relay | 5,414 to be paid | trunks 5,366 | Its three replicas |
| 2.5 s at all towers | 5,015 | towers 4,637, phones 315 | The four towers |
| 3 s at the payee's relay | 39,150 | commits 27,118, trunks 6,030, phones 6,017 | Its three replicas |

The last row's 6 s for phones were two commits: a signed update looked the same as its draft. The two are now told apart, and a later run gave the phones 51 ms.

`status` lists a slow disk as a problem only while it is slow and payments have waited for it. A slow step alone is shown and not listed, as it would stay for a minute after any fault had been mended.
