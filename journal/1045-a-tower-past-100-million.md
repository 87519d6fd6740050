# A tower past 100 million records

Asked for by [504](504-compactions-fall-behind.md), whose fix had not been run at full size. It found the long writes below. One run, on two cores of a machine at a load of 40 to 80, built with little optimization.

**The first try failed** at 3.5 million with `Full`. The example sent half its records under another relay's tickets, of which a tower takes only a day's share. Both examples now use their link's relay.
Uploads on those cores came to 15,000 a second, too few for 100 million in the time, and today's records of 160 bytes would have passed the 15 GB that were free for it.

**Method.** `growth --plain --history 100000000 --records 3000000`, with `prefill` changed for the run. It wrote records of 96 random bytes for 100,000 channels in no order, in synced writes
of 10,000, as fast as the store took them. So saves were full, and the levels grew as under uploads. A real tower then took the rest over its socket.

| | |
| --- | --- |
| The store, to 100 million | 26 minutes and 10 GB. It never stopped |
| Its longest write | Under 0.3 s up to 80 million, and then 3, 13, 16 and 25 s for each further 5 million |
| 3 million uploads after that | All `Good`, at 5,500 a second. The longest pause was 0.2 s |
| At 103 million | 109 bytes a record, 277 MB of memory at most, on duty 0.2 s after a kill |
| 20,000 breaches | All punished, the last after 12 blocks |

**What it leaves.** Past 8 GB, a store that is written to flat out, at about 50,000 records a second, has writes that wait for many seconds, probably for compactions. That was not traced. A tower acknowledges nothing
meanwhile. A tower's usual load is 60 a second, but a refill is flat out. Nothing was run past 11 GB.
