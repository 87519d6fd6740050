# Two live replicas that must wait

A review of the known issues doubted two waits. In K21, a pair loses a member and the third returns. In K22, a replica restarts just after another falls silent.
**Either can be ended, but only by getting the other.** This holds for any protocol among the three, even with perfect clocks.

## Assumptions

1. A replica learns only from its disk, its clock and the other two.
2. Any link can be cut at any time, and a replica that is cut off looks like one that has lost power.
3. A replica can stop without a last word, and start on an earlier copy of its disk. It cannot tell that copy from a disk that it kept.
4. With one such disk, no confirmed entry may be lost.

## Proof

C is silent, and A and B serve. Take any moment t, and any state that the protocol has reached by then. Two things can happen next.

- **Standing in.** At t, B loses power and C returns. A and C confirm an entry x, by some time u. Neither has ever restarted.
- **Restarting.** At t, A loses power, and C stays silent. After u, A starts on the disk that it kept. A and B confirm an entry y.

Suppose that a protocol serves in both. Then make a third run. At t, B is cut off and C returns. A and C see what they saw in the first run, so they confirm x.
At u, C is cut off and A loses power. A starts when it did in the second run, on a copy of its disk from t, and its link to B is mended.
B has heard nothing since t, and A has the same disk and clock as in the second run. So they confirm y without x. One disk was old, and x is lost.

So at each moment a protocol must refuse one of the two. 0.6.2 always refused the restart. Now a group refuses the restart until the mark (K22), and the stand-in after it (K21).
The delay only moves the border, and [2170](2170-two-replicas-as-a-pair.md) weighs where it should lie.

It does not help that A and C have run without a restart, as the old disk comes later. Nor does it help that B has.
Nor does knowing that B's process has ended: B can start again on its own disk, and the second run is then a pair that restarts together.

## Attempts on the model

| Change | Loss that the model finds |
| --- | --- |
| The leader counts the third while no replica has ever restarted (without `NoStandIn`) | The leader commits with the third, restarts on an old disk, and recovers from its partner. |
| A restarted replica recovers from a running leader alone (without `NoWordWithoutMark`) | It had deposed that leader with the third, and committed. Its old disk has forgotten both. |

## What the proof leaves open

Each of these drops an assumption, or covers only some restarts. None is built.

| Way | Why not |
| --- | --- |
| A lease: C stands in only after a time L, and B vouches for A only within L | It serves in both runs only if A is back within L. The stand-in still waits for L, and a longer reboot beside a lost site would wait for that site, which today it does not. Safety would rest on clocks. |
| A fourth party keeps a fence | Towers may lie or lose their disks, and two quorums of three can share only the faulty one. The chain could keep it, but each recovery of a pair would then need the chain, and each stand-in a confirmed transaction. |
| A counter that no restore puts back, in hardware or in the host's memory | It would let a kept disk be trusted. Hosts need not have the first. The second ends at a reboot, and is wrong once the replica has run on another host. |
| A last word from a replica that is stopped in good order | It covers no crash, and `deploy` already refuses such a stop beside a silent replica. |
