# No locks in advance

Bug: K1, with relay-1 14 and the promise check's `past-cutoff`

**How it showed.** A payee that had only said hello was paid 369 blocks later, past the cutoff. Or it moved, and its payment could not follow.
A payee that signed a draft in time was paid in a later wake, up to 14 blocks past the cutoff. An old relay could pin 512 payments.

**Cause.** A relay took trunk locks on a hello, with no token. The cutoff was checked only when a lock was granted, and a lock can stand long after.

**Fix.** Locks in advance are gone. 79b0479 is the last commit that had them. `ToPeer::Advance` still decodes and is always refused, so the wire
version stays 4: a relay of 0.4.0 falls back to releases. Locks that it stored go back at the start, or fall under these two rules:

- A relay shows no letter past its cutoff unless it is in a claim lock, and withdraws one whose lock is on chain.
- A wallet reveals only if the lowest height that it heard in this wake is not past the lock's first cutoff. Otherwise it cancels, or leaves a lock on chain to time out.

The simulator's excuse of 3be8bbd is out. A delivery needs a release by the cutoff and a reveal in a wake that began by it, and a draft needs a release.

**Tests.** `flights::releases`, and `a_payee_that_wakes_past_the_cutoff_is_not_paid_with_a_lock_on_a_closed_trunk`.

**Cost.** A phone that wakes is paid in four round trips, not three, and sends 65 bytes more for each payment. A payer that also has letters is now saved
in two. The backlogs that fit 30 s fell: from 30 to 20 at 3 s and 8 kbit/s, from 40 to 36 at 2 s, from 150 to 40 at 3 s and 64 kbit/s, and from 500
to 450 at 1 s. At 2 s and 8 kbit/s, the first of a large backlog need a wake of 25 s, not 18. A top-up still takes eight round trips.

**What failed.** I tried ten settings of how many letters are shown at once, to keep the old backlogs. None kept them all.
A restored wallet still claims a standing lock past the cutoff, as it cannot know that the lost phone had not revealed.
