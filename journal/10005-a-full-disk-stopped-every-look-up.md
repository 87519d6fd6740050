# A full disk stopped every look-up

**Found by** an independent test of outside components, as m5.

**Cause.** A look-up counted its numbers against the caller's day in the transaction that read them.

**Fix.** Numbers are counted in memory, and then moved to the book. If that fails they stay, and still count. Memory holds a million at most, and past that only repeats are answered.

**Test.** `a_full_disk_stops_no_look_up_and_lifts_no_limit`.
