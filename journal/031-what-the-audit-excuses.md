# What the audit excuses, and what it costs

**Problem.** Three promises have a condition: a late outcome is allowed if the relay could not commit,
a miss if the system was down, an unpunished breach if no acknowledging tower ran. If any fault excused
everything, fault runs would check nothing. If none did, they would always fail.

**Chosen.** The audit replays the `fault` lines into a model of who runs and who reaches whom, and asks
about the one relay, pair or tower at the one time that matters. `docs/scripts.md` has the rules. The
allowances (2 s for an election, 10 s after an outage, a 1 s delay as a cut) come from the targets for
failover and restart. They were set before any real cluster had run, and are not measured.

- `saved` is not the moment of locking: a payer that is cut off hears it an hour later. The cutoff
  check uses the payer's first coverage after the tap, which cannot be later than the lock.
- A history gives heights only where it has lines. Between them the audit assumes the earliest time for
  the cutoff, so a chain that stops or speeds up cannot create a miss.
- The balance equation alone can be met by any `penalty`, so a penalty needs a close that explains it.
- Shortage of room or relay funds excuses no miss.

**Cost.** A generated script of 10 million payments and 2 million phones, with an ideal history of 36
million lines (2.9 GB) and no chain data, takes 2.0 GB. The first version found each payment by binary
search, and the function that does so had 44% of the profile. Trying `id − first id` first removes the search for
scripts that count up, at no cost in memory. Alternately, with the load average between 13 and 65 on 32 cores:

| lookup | seconds |
| --- | --- |
| binary search | 97.7, 97.5, 103.7 |
| guess, then search | 82.8, 77.2, 76.6 |

The gain was about half of what the profile suggested; what remains was not profiled. It all runs on one core.
