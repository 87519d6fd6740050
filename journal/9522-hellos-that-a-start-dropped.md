# Hellos that a start dropped

`scenario blackout` had waits of 10 s against a target of 4. [9423](9423-four-replicas-on-real-processes.md) blamed towers that lacked the tip. A trace of every failed question showed that the slow phones had had none.

Their waits were either 3.55 s from the wake, or spread evenly from 5.5 to 10.5 s. Those are a dial's two pauses: after a busy leader's `Heard`, and after a follower's receipt.
All had dialled in the second for which a relay that has started afresh awaits a silent witness (R24). The relay closed their connections, and a datagram gets no refusal. The simulator's dials are refused, so it never showed this.

The relay now keeps such hellos for up to 2 s, and takes them when the wait ends. After that it refuses as before, as the wait may not end.

| longest wait, s | before | with this |
| --- | --- | --- |
| Three of four sites have power again | 4.1 | 2.9 |
| A site restarts beside a silent one | 10.5 | **5.0** |
| A silent site returns, and another is dead | 3.2 | 4.0 |
| Two sites start on empty disks | 10.0 | 2.9 |

Each is one run of a development build on 12 cores, beside a busy machine. In the first, one payment was unpaid for 30 s through an outage. In the second, one channel closed, and the audit was clean:
its phone fell asleep in mid-claim about a second after its relay served again, and slept until the payment had expired.

`scenario site-lost --scale 0.5` then had 2.4 s as a site is lost, and **4.4 s** as one more replica restarts. Its target is 3 s.

## What stands in the way

- When the leader of a pair restarts, the script keeps it dead for 1 s. Its recovery takes 0.4 s, its silent witnesses 1 s, and a wake 0.5 s. That leaves a phone that was in mid-wake no room under 3 s.
- The waits of 4 and 5 s were not traced.
- A merchant that is in mid-claim when all its towers go out uses up its quick tries. It then pauses for 2, 4 and 8 s, and a new greeting does not end the pause.
