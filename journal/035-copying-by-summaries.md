# Towers copy by comparing shelf summaries

**Problem.** An empty, old or damaged disk must refill, yet each tower normally gets every upload from the
relay, so steady copying should cost almost nothing.

**Options** (reasoned, not measured).
- Forwarding each record triples the writes that arrive, and does nothing for an old disk.
- A numbered log with cursors needs an index entry for each record, and breaks when the *source* is rolled back.
- Digests over buckets of tags must be rebuilt from all shelves at each start, or written with each upload.

**Chosen.** The shelf's row already has counts and a digest of its states and kinds. A mate lists all shelves when a link
opens, and then only those that grew. No state about a mate is stored, so none can be old. The lighter shelf fetches,
from its last state on, reaching back 16 times further while the digests differ. In a test, 2,000 uploads to both towers
cost under 300 bytes between them, and one missed record under 3,000.

The digest leaves out the records' bytes. Otherwise an uploader that gave two towers different records would make them copy for ever.

A refilling tower answers `Good`: an acknowledgement speaks only of the records in its envelope. Only the question of a
channel's latest state must wait for every mate, since any one may be the only other holder of the last record.

**Limit.** A copy proves nothing about its uploader, and a signature would not fit in 130 bytes, so mates trust each other.
