# A refill in CI that asserts no timing

`slow-refill.sh` allows no election in a minute. It passed seven times of seven under load, once on one core beside eight busy loops.
But a replica that gets no CPU for 0.4 s is rightly deposed, so it can fail on a sound product.

CI now runs it with `--hung`. Two replicas hang for good in a new list of tables, and the third must refill from them, under any leader.
That is the cause in [511](511-slow-refill.md), with no end to the wait. With fjall's lock put back into scans, it does not finish. It takes 15 s.

Test: `an_empty_replica_catches_up_while_both_others_hang_in_a_save`. The timed run stays, for a quiet machine: only it would show another cause of elections.
