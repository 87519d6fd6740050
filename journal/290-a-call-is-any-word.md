# What counts as a payee's call

The `deadline` check asked for a release by the cutoff before a delivery, and for a refund at the cutoff if there was none. With
advances most payments have no release. The first stand-in took any word of a phone near a letter for a call. It was too loose,
as a phone that is awake and calls for nothing excused a late refund. It was also too tight: an advance or a stored draft whose greeting
never left counted for nothing, and seed 941 and three scripted reorg tests failed.

| Tried | Result |
| --- | --- |
| Excuse a payment that a phone has stored a claim lock for | Misses: in these cases the phone has seen nothing. |
| Count the last word before the letter left | A word can slip in while the letter's write commits. 1 false finding in 3,000 seeds. |
| Two facts, below | Chosen. |

- **In touch:** the payee spoke by the cutoff, on a connection that was alive when the letter left on it, and no more than 5 s before that. A delivery needs it.
- **Called for:** there was a release, an `Advance` or a stored draft, and it rests on a word given by the cutoff. Only then may a refund
  wait. This is stricter than before, when a release after the cutoff would do.

The stricter rule failed 15 of 3,000 seeds, and the relay was wrong. A lock that was taken in advance, and was in no draft because an earlier
one was unanswered, stood for as long as the session did: up to 7 blocks past the cutoff in those seeds. It now goes back at the cutoff unless
it has been released. The same 3,000 seeds then had no `deadline` finding.

Two other checks were wrong:

| Check | Why |
| --- | --- |
| R7 compared a draft with the newest stored channel | The write that withdraws a draft can commit together with the one that made it. The draft's very changes must now have been committed. |
| A restored payer's *elsewhere* was excused only after its relay's breach | A revoked state of its own hides the hold just as well, and R18 allows no other word. 1 seed in 3,000. |
