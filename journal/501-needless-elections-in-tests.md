# Elections in the replicas' damage tests

Bug: the flaky tests of the towers' report

On a busy machine the `damage::` tests of `replica/tests/real` failed in 2 runs of 6, with `Deposed` in place of a commit.

They commit 13 MB at once, to get tables. An unoptimised leader spends over 100 ms of CPU on that without a tick. On a quarter
of a core it is silent for over 400 ms, and the followers rightly elect another. A release build failed in none of 12 runs.

The tests are about damage, so their large commits now go to whichever replica leads, and check that each new leader holds all
that was committed. That large batches cause no election is checked in simulated time, in `bursts.rs`.

`each_new_leader_holds_all_that_was_committed` failed in the same way on its batch of 5 MB, in 2 of 3 copies that shared two cores, and got the same change.
