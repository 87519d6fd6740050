# A damaged replica refills itself, one at a time

**Problem.** With one byte changed in a stopped follower's table, 0.2.0 said "All is well", and when the leader was killed the
follower died on taking over. A first try did not show it: so small a table was one block, and the start read it.

## Finding it

| option | verdict |
| --- | --- |
| Scan the keys, as the tower did | Misses filters, indexes and replaced values, on which a compaction fails. Not kept. |
| Compare each table with the checksum that fjall keeps of the whole file | Chosen, for towers too. 0.35 ms of CPU for each MiB. |
| Replay the journal to check it | fjall's reader is private, and cuts the file. |
| Remember a checksum of the journal's written part | Chosen. Not for towers: they could not open such a store to salvage it. |

fjall never checks its list of tables, and deletes those that the list leaves out, so that is checked before opening.
Every byte of a small store was then changed in turn. Of 2,866 outside the journal, 2,856 were refused and 10 changed nothing.
Of the journal's 411, 236 were refused, 96 failed an assertion that only a debug build has, 8 changed nothing, and 71 made
fjall cut the journal in silence. In a group that is an old disk. An only replica now puts the bytes back and stops.

## Acting on it

| option | verdict |
| --- | --- |
| Empty the store as soon as damage is found | A restart needs both others (R17), so with one down it stops a relay that was serving. |
| Start as any empty replica does | One power cut can tear three journals, and three empty replicas would begin a new relay. With two, the one that lagged would lead. |
| Follow until both others are sound; believe no other lost store | Chosen. With two lost at once the relay waits for its operator. |
| Reopen within the process | Every reader of the old store must end first, and a leader's failed read is a panic. The program replaces itself instead. |

A replica with 300,000 keys starts in 80 ms with the check. A stopped follower with a 13 MB table was well again 1.3 s after `deploy start`.

**Wrong guesses.** A peer counted as caught up if it held all that was applied now, which under load it never did. A damaged
leader then simply resigned: with 150 ms of delay its log was the longer, so it won again, and reached term 18 in a minute.
It now uses Raft's own transfer. And a replica that could not load its records at first restarted at once, though it had most
likely taken over because another was down: that left the relay out, so it now gives way and keeps voting.
