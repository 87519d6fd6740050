# What a lost site cost

On the squeezed tenth, wake-to-paid p99 was 3.7 s, and 12.6 s in one run of three ([8003](8003-the-fixes-beside-0.8.0.md)).

## The 12.6 s were towers

The first guesses were the lobby's 10 s and a dial's 15 s. But in smaller runs merchants stalled for 14 to 22 s at relays that had kept their leaders.

The lost site has two of one group's four towers, and a claim needs three. The other two still give the height, so phones kept choosing that group until the relay
called the silent links down, after 7 s. Each claim there waited about 2 s. A large one waits over 4 s, is then overdue, and goes directly to the same group,
with a wait for four copies at 16 kbit/s. The one merchant has 15% of the payments, so the p99 hung on which group its channel had drawn. That last step is from reading.

**The rule.** A tower lags once it has been silent for 240 ms after a mate's answer. If a phone's first group has too few others for a claim, and its second has enough, the relay says `Unreached`, also for claims under way.

- A short timeout would fire for all towers whenever the relay is late to read. A mate's answer does not.
- Turning a phone away from its second group would send it to dial the towers, so only the first is judged so.

In the simulator a payee of one payment took 3,334 ms for a usual 1,510. It now loses under a second, at any moment of its wake, with 1 payment or 60.

## The failover

In one traced run, after the pause: a leader at 0.50 and 0.59 s, serving at 0.87 and 0.95 s, and the last link to a peer at 1.35 s.

| change | why |
| --- | --- |
| The leader sends a pulse at each tick, and a punctual one is given up after 0.3 s, not 0.4 | The spare follower heard only each 150 ms, so under load its patience was mostly at its longest. A pulse needs no answer and no fsync. [351](351-a-quicker-election.md) had rejected heartbeats that often. |
| The stand-in looks each 100 ms, not 150 | A first slow fsync must not stop the ticks for as long as that patience. |
| A peer's token is announced first, and it dials again at once | It stood among thousands of busy phones, at 4,000 a second. |
| A phone dials again at once after a session's first loss | It paused for 50 to 150 ms, though the leader paces the news. |
| A new leader keeps a lock for three blocks, if its cutoff is far | The payee's new release raced its return. It must still be released again, and the bound is by height. |

Their gains were not measured singly, as the machine had a load of over 100. With all of them, on two starved cores, leaders were elected about 0.5 s after the pause.

Two more came from that run:

- **A new leader took 0.3 s to serve, though it loaded in 45 to 75 ms.** It gave the chain's last leader, which was in the lost site, a head start of 250 ms. Following the chain during the load
  saved nothing, and was not kept. The new leader now asks all of the chain's replicas at once. That was not timed.
- **The shorter patience toppled a leader when the site came back,** with eight nodes starting on the two cores, and several in a second run. So for a minute after any replica's restart, followers have their full patience.

`a_batch_costs_four_frames` now asks that 13 of 20 samples cost exactly four frames, and not 16, as a pulse falls into a quarter of them.

## The one rejection

It is right. The payment had 5 blocks to be collected in, was tapped 0.7 s before its phone slept, and that phone woke 145 s later.
