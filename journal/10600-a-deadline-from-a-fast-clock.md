# A trader was told a deadline that was hours too late

**Found by** an independent test of a first month's use.

**How it showed.** A trader's clock was three hours fast. She accepted a ticket, put the clock right, and synced before the time that `accepted` gave. The buyer had been refunded.

**Cause.** `accept` added the time that was left to the wall clock's reading, and stored the sum. An app's `deadlines` counted from the wall clock's reading at the last height.

**Fix.** The last height is stored with the calendar's date, which has the relay's word behind it. A deadline is that date plus the blocks to the cutoff, and is worked out whenever it is shown.
No clock is read for it, so a reboot or a change of the clock does not move it. If the date is in doubt when a height is heard, the earlier of it and the chain's count is kept.

**Options.** A time by the device's own clock would suit a user whose clock stays slow, but a printed or noted time turns false when that clock is put right. The earlier of both would be the year 2000 after a flat battery.
The first deadline keeps its place in the record, as the diary's pages have it. It serves only a restored wallet that has no height yet.

**Test.** `a_trader_is_told_the_cutoff_whatever_her_clock_shows_or_has_shown`.

**Cost.** Seven bytes in the account. A wallet of 0.9.0 that has restarted since its last sync counts from its wall clock until the next.
