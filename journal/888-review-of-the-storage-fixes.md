# Review of the storage fixes

Of [880](880-a-gate-for-lists-of-tables.md) to [887](887-a-start-on-a-hung-disk.md), read beside lsm-tree 3.1.10.

| Tried | Result |
| --- | --- |
| The gate: each place where a merge, a move or a flush can fail, and the order of its locks | Held. It rests on that order, so lsm-tree's version is now exact |
| `take_back` | Broke: [890](890-a-changed-list-taken-back.md) |
| A partial store that passes for whole | Broke: [889](889-a-salvage-that-ended-too-soon.md), [892](892-a-tower-that-hangs-or-salvages.md) |
| The rig's long runs | Broke once in 1,500 cuts: [891](891-a-keyspace-that-came-back.md) |
| A lone relay with a tower down, whose replicas restart within their elections | Held: `a_lone_relay_serves_after_each_quick_restart_of_a_replica`. With no witness in reach it waits, as it should |
| The changes to `…past_a_save` and `watches_after_a_start_under` | Each only adds assertions or cases |
| `slow-refill.sh` in CI | Replaced: [893](893-a-refill-with-no-clock.md) |
