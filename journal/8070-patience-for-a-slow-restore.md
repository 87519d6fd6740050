# A restore's patience follows its link

**Problem.** In six slow seeds a restore at a round trip of 3 s never read its diary. A tower's greeting takes two round trips, and the
call was hung up after a fixed 6 s. Retries waited no longer, and their greeting did not restart the timer.

**Rule.** A call's patience starts again at its greeting, and doubles with each failure: 7 s to 28 s for pages, and 10 s to 40 s for a backup.
The cap bounds how long a lying tower can keep the turn to send.

**A second fixed wait** showed only in the new test, at 2 s. If no tower had answered 1.5 s after the chain, the restore went on without
them. The chain can answer a round trip sooner than a tower greets, so that wait now also gets what the chain's answer took, up to 3 s.

**The other side calls were read, and left.** Claim records after a close double their wait already. Pages count a late quorum, and keep their links.
A directory lookup keeps its first calls open. The question before a close had no timer and no retry, and now shares the reader's calls.

**With every relay dead, a restore never summoned.** It took only a relay's answer as proof that the phone has a network. The chain's answer now does.

**At a round trip of 8 s no restore ends, and the cause is not in the restore.** A dial takes two round trips, and the transport gives a phone's handshake 15 s.
In 600 s the phone sent 143 hellos and nothing else, and it kept its doubts. Above 7.5 s no phone connects for any purpose, so the test goes up to 5 s.
