# A record with deposed leaders, and with witnesses

**Problem.** In 0.9.0 a relay passes some frames on ahead of their commits. The check of the promises killed and paused leaders, but a commit takes about 20 ms, so it seldom struck between such a frame and its commit.
Its fleets also still ran groups of three towers, which no new network has. So no fleet had met a witness.

**Changes.** Every default fleet now has groups of four. The judge groups towers as `docs/scripts.md` does; it had grouped 5, 9 and 10 wrongly. The part `deposed` delays all links between a relay's replicas by 100 to 350 ms,
and kills the leader within that time. Otherwise it delays them by 3 s, so that the leader is deposed while it talks. A partition cannot do the first, as the leader then confirms nothing at all.

On 1bf32d0e, 17 fleets with groups of four lost no money and gave each payment one outcome. One wake at 8 kbit/s took 30.6 s for a backlog, which is a known issue. The 29 other findings were ones that the docs excuse.

**A second judge** shared no code with the first or with the audit. Its scripts mixed those faults with lost sites, lossy links, breaches, and restores, closes and cheats within 2 s of a wake. It found no loss and no second outcome.
With the servers on one core, waits reached 46 s and the money still added up.

**False alarms on a starved machine.** When a fleet ran 40 s late, the audit twice blamed the system for the lab's own lines:

- It called five refunds early "with no channel closed". Their payers' channels had been breached a block before, but the audit goes by when the fleet wrote `published`, and not by its height.
- It reported `wrong_close` for a restored victim. The fleet had written two `published` lines for one commitment, one of them not revoked, as a restored wallet cannot tell.

Neither is mended. Read a run's `script_lag_ms` before its waits or these two findings.

**Four old scripts of bugs** gave no verdict, as fixes had stopped them on their way. Adapted copies showed the bugs gone: a token that was removed after the office's backup gets 401, a second night's `backup-office` replaces the first,
`leave` collects and sends an interrupted payment, and a restore never shows that payment as *elsewhere*.
