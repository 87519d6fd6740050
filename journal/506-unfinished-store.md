# A store whose making was cut short

Bug: storage 10, and the folders of K26

A kill in a node's first milliseconds left a store that counted as damaged, as fjall cannot make `0.jnl` twice. A new relay with
such a replica would never have formed. Also, no new folder's name was synced in its parent, which ext4 forgives and POSIX does not.

A store with no keyspace and no written `version` is now made again. Each start syncs the folders above the store, as far as its
file system goes: it cannot know which of them a killed start has made.

Tests: `a_store_whose_making_was_cut_short_is_new_and_not_damaged`; `cases.py first_start` and `new_folders` of the power-cut rig.
It costs an fsync for each folder of the path, at a start.
