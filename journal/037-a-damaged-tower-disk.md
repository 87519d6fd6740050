# A damaged store is set aside and read back

**Problem.** fjall can open cleanly with part of a journal missing. If the lost part is the tail, the store is
only old, and copying mends it. If it is in the middle, later shelf rows vouch for records that are gone,
the summaries agree, and nothing would ever copy them.

**Options.** Recounting every shelf at each start grows with history. Stopping with an error stops the penalties
for all the channels that are intact. Starting empty throws away records that a dead mate may be the only other holder of.

**Chosen.** Each write replaces a numbered key, so a gap leaves two. A slow background read checks the tables'
checksums. On either sign the folder is renamed, a new store starts, and the old one is read into it as far
as it can be, while the mates supply the rest. With one bit flipped in a table of 5,000 records, over 4,900 came
back with no mate running. A store whose journal will not open at all is left to the mates.

The numbered key first used fjall's weak tombstones. I feared that a replayed journal would write a key twice and
so revive it, and changed to ordinary ones. fjall's replay turned out to skip what is already flushed, so the fear may
have been idle; the ordinary ones stayed, as a false alarm here costs a refill.

Tests kill the process and make writes fail for real, with a file size limit. No power cut was tested.
