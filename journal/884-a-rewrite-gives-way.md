# Uploads stopped in a long rewrite

Bug: K25, the towers' half; what [335](335-writes-during-a-rewrite.md) left

No compaction runs beside a rewrite, so after 26 saves every write waited for its end, which can be hours away.

A rewrite now ends, through the [gate's](880-a-gate-for-lists-of-tables.md) filter, as soon as the next save would wait, and the tables that it had
made are deleted. The tower rests four times as long as it ran before it tries again. Letting saves pile up instead slows every read, and a list
holds only 255 runs.

Test: `a_long_rewrite_gives_way_to_writes_and_leaves_no_file_behind`. The rest has no test, and nothing was timed on a large store.
Cost: under a load that never lets a rewrite finish, only ordinary compactions reclaim dead space.
