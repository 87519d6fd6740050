# A slow heir kept out a sound one

Found by a tester of the fix in [1291](1291-an-heir-with-a-slow-disk.md), which brought it in.

**Showed.** A leader lost the chain, and one follower's fsyncs took 2.4 to 4.5 s. If that one was named first, payees waited 19 to 44 s, where 0.6.0 took 11.
The log told of a hand-over to the sound follower that never began.

**Cause.** The lookout names the other follower after 2 s. The replica ignored that while a hand-over was under way, which 1291 made 5 to 10 s.

**Fix.** A follower that has stored the whole log takes the heir's place. One that has not is still ignored, so a slower disk displaces no heir that is catching up.
A hand-over for a slow disk displaces none, as the lookout's heir may have a link that the other lacks, and it spends its pause only if it begins.
The replica now logs "hands over" itself, when it begins one. The lookout and the disk's watch log only their reasons.

**Tests.** `takes_the_place_of_an_heir`, and as a control `a_second_heir_spoils_no`. The log's lines and the pause have none.

**On real processes,** in debug builds, by the longest wait:

| case | before | after |
| --- | --- | --- |
| One follower slow, and named first | 23 s (one run, at 3.2 s) | 11 to 12 s (six runs, at 1.2 to 4.5 s) |
| 1291's: all disks 0.8 s, and the chain slow or cut off (seven runs each) | 32 to 38 s | 29 to 36 s |
| All disks 1.2 s, and the chain cut off (one run each) | 43 s | 43 s |

In the last two the first heir always won. Their late payments are 1291's open part.

**Cost.** If the first heir has been told to stand too, both vote for themselves, and the old leader's vote and disk decide. [1620](1620-a-second-heir-split-the-vote.md) narrows that. A second heir that hangs holds commits up for 5 s more. None in format.
