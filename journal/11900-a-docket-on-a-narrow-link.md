# A docket on a narrow link whose relay has lost the towers

## The bug

With [dockets](11300-received-waits-for-a-docket.md), `records_that_go_directly_do_not_jam_a_narrow_link` failed every time. A payee at 8 kbit/s, whose relay is cut off from the towers, had its 20 payments after 26 s before them, and then not within 50 s.
The new policy of dials had no part in it: with that alone it took 26 s too.

A trace of the phone showed the verdicts at 28 s, and three losses after that:

- **10 s of waiting.** Each repeat of a reveal leaves the relay a docket. The relay said at once that it could not carry the last. But the phone waited for the first, whose reveal the relay could never open.
- **4 s for a second try through the relay,** to the group that it had just turned down.
- **The diary's pages took the link,** each with three dials and three copies, ahead of the docket and beside it.

## The fix

- If the relay drops a docket, the phone gives up all that it has left there for the same payments and group.
- If the next route leads through the relay to that same group, the docket goes directly, as a claim record does.
- On a slow link, pages wait for a docket that has failed once. They go again when it is stored or has used up its four quick tries.

The payee now has its payments after 38 s, in three runs of three on a busy machine. What *received* needs has not changed.

## What it costs, and what is left

The 12 s above the old figure are mostly the docket's bytes: two copies for the relay, three dials and three copies for towers. A docket could use the links that the claim has dialled, which was not built.

## What was tried

With the wait for the first docket still in place:

| Change | Received after |
| --- | --- |
| Pages wait for dockets | 44.2 s |
| And the docket goes directly if the claim did | 42.5 s |
| And the relay gets no docket after such a claim | 41.2 s |
| More patience for direct copies, by itself | Over 50 s |

The second and third were dropped. A claim can go directly for a mere delay, and the docket would then cost a slow link a dial that a sound relay saves it.
