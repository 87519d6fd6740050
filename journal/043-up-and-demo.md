# `up`, `demo` and their tests

**One cluster.** Both commands use the lab's `Cluster`, so the newcomer's path and the measured path start the
same processes from the same files. Nodes in one process would start sooner, but could not be killed one by one.

**The demo's clock.** Its slow parts are all waits for blocks: trunks, openings, the cutoff and the penalty, 24
blocks in all. At 2 s a block that would be 48 s; at 500 ms three release runs took 12.03, 12.04 and 12.03 s.
Mining on demand would be faster still, but the refund would no longer be seen to happen by itself.

**Giving up.** `pay` should say "queued" soon when there is no coverage, but not during a failover. So the
driver reports how long the relay has failed every dial, and the command stops after 3 s of that. With each
replica of a relay killed in turn, the three payments made straight afterwards were all saved.

**What trying it by hand found.**

- A payment larger than the payee's room made `sync` use its whole time and say only that time ran out. It now
  names the cause.
- `close` published at once. From an old copy of a wallet that would forfeit the channel, although the relay could
  have warned it. `close` now tries a sync first.
- Variants of an invoice (10), the directory (26) and the three configs (28, 25, 25) gave no crash and no misread.
  What was refused was not valid TOML, or lacked or changed a value.

**A test that proved little.** The first kill test timed SIGKILL from the start of the process, at 0 to 76 ms,
and passed. Replaying those delays by hand showed that 18 of 19 kills came before the payment was even stored:
a process spent its first 43 ms in the crypto library's entropy collector. Kills are now timed from the first
line of output. In one run, 17 of 24 left the payer's payment queued and 7 saved, and 13 left the payee's pending.
