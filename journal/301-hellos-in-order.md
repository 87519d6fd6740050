# A counter in place of the clock

**Problem.** A hello was ranked by the phone's clock, and only against a live session. A clock that was set back lost to the dead session for
90 s. A replayed hello got a whole greeting, whose length shows the mailbox. With drafts it would be worse: a hello now takes trunk locks, and
its word "I have not signed" withdraws a draft. A late one would withdraw a draft that was signed since, and the channel would stick.

| Option | Why not |
| --- | --- |
| The larger of the clock and a counter, saved when convenient | A hello that was sent and not saved can outrank a later one, after a crash |
| The relay remembers in memory only | A new leader takes the last hello again, offers and all |
| The relay writes only if the hello has business | An idle hello is replayed when mail has come |
| **Saved first on the phone, replicated always on the relay** | Chosen |

The phone reserves 1,024 numbers with one write, so only a process's first dial waits for the disk. The relay writes about 50 bytes a wake, in a
commit that the greeting waits for anyway.

A dial whose leader dies after taking its hello meets its own number at the next leader, and pays one round trip. Taking an equal number once
in each term would save that, but a rejected offer could then be replayed.

The refusal names the relay's number, so that a copy can catch up. The phone jumps at most 2^41 for one answer, or a lying relay could use
the numbers up for all other relays.
