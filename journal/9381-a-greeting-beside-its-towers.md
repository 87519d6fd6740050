# A greeting still waits for its towers

**Problem.** A relay asks the towers for the height, makes the greeting's draft once they have answered, and then commits that. With sites 20 ms apart each wait is a round trip and two beats, and every wake has both.

| option | verdict |
| --- | --- |
| Let the greeting skip its second commit if it writes nothing | Any greeting with an offer or a draft writes |
| Send the greeting first, and the height behind it | A phone acts at the welcome, and needs the height for that |
| Keep a height, and ask less often | An answer is bound to the phone's own challenge, which is what makes it fresh |
| Shorter beats at towers | Reasoned: 6 ms of a wake, for about 4% more CPU in all |
| Make the whole greeting at once, and hold its frames for the answers | Built and dropped |

In the simulator the last saved one commit, at least 20 ms of a wake.
A greeting may take offers and draft claims only if the phone will have its towers, so the relay guessed only when that group had given a quorum in the last half second.
When the towers had just fallen silent, the greeting left with its draft and no height. A payee at 8 kbit/s then needed over 30 s, and `the_locks_of_an_unsigned_draft_are_not_parted_if_the_next_greeting_has_no_draft` failed.
Closing the connection on such a miss might mend that. It was not built, as it buys the median with the tail, just when a site is lost.

**Kept: towers' answers wait for no commit of their own.** They say nothing of the relay's records (R7). Before, each waited for whatever its turn had written for other phones. The gain is at most one commit of a busy relay, and is not timed.

**The reveal's wait stays.** It needs three of four towers, so one in another site: 20 ms, a tower's beat and fsync, and the relay's beat. That is about 43 ms against a floor of 22, and the rest is the beats' price.
