# The simulator: stand-ins, and what excuses a failure

## Problem

The promises must hold under faults that real processes meet once in thousands of runs. A seed had to
cost at most 0.3 CPU-seconds, and a failure had to be readable.

## Choices

**Frames in the clear, on modelled connections.** Noise and TCP are left out. A frame arrives in order or
its connection ends, as in the product; only Raft's frames are lost, repeated and reordered one by one.
Keep-alives are not sent: an end that can hear nothing gets one timeout event. A seed costs about 0.1
CPU-seconds, with 72 virtual seconds and 27 delivered payments on average.

**Outages are measured.** Before each block, the simulator notes each relay that has not committed the
last one, or has no link to another. Only that excuses a late outcome or a trunk close. The fault that was
injected excuses nothing, so a healthy relay that closes its trunk is a finding (seed 3727).

**A second copy of each relay's store.** It is built from the batches that leaders were told are committed.
A new leader must hold it, and each signature must be behind it when it leaves. That checks Raft and R7
without trusting either. The cost: `store.rs` must know how a channel's record begins.

**Faults wait for frames.** With faults at random times or after a random count of frames, a payee's
repayment came up once in 6,000 seeds. Once a third of them waited for one of five frames of a claim and
struck its sender or receiver, it came up 10 times in 2,500.

## What failed

- Blocks first reached a catching-up node all in one instant, so it could not act between them. They now take time.
- The drain mined 110 blocks at once while a breach was still in the mempool, and blamed the towers.
- A relay's complaints are read from its log, by their words. A test injects junk on each link so that a
  change of words cannot switch the check off.
- The drivers here are copies of the real ones in spirit, and missed the follower's sentry for half an hour.
