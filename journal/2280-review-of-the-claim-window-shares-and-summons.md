# Review of the claim window, the shares and the summons

A reviewer who wrote none of it read journals 2000 to 2047, 2090 and 2091 against the code. The questions were whether a relay and one tower can rob a
phone within the assumptions, and whether a phone can rob a relay by a summons or a waiver.

## Found

| Flaw | Test | Now |
| --- | --- | --- |
| **Theft by a second relay's ticket.** A restored wallet with no diary stamped its claim record for whichever ticket a backup gave. Towers that had the channel under its own relay's ticket took the upload, refused each other's offers as unstamped, and gave the colluder their shares | `stamped_for_another_relays_ticket` failed with the preimage read and the lock timed out. `a_record_for_another_relays_ticket` has a mate with no shelf | Fixed. A tower denies an upload whose relay is not its shelf's, and a mate accepts a stamp for the offer's own ticket. A backup's ticket must name the phone's uploader |
| **Theft as a group is removed.** A colluder keeps a record until the heirs have finished. It gets the key from a retiring mate, which is switched off before an heir copies that. `apply` does not repeat the check of `remove-group`, so a relay that fills its quota at the heirs in between should need no timing (not run) | `as_its_group_is_removed` | Open. If a retiring tower refused new offers, one record that a single tower has would block the retirement for good |
| **A record that cannot win.** A diary has no signature on a second stage. In a channel from before 0.6.0 whose lost phone had published, the wallet would still send a record, which a colluder could read and no tower could use | Found by reading. The simulator cannot age a diary, so `cannot_spend_the_phones_own_commitment` covers only the newest kind, which sent none | The wallet sends none |

A claim that a wallet revealed before 0.7.0 has a record that one tower can read, and keeps its short window. The upgraded wallet no longer closes over it.
So the old theft stays possible for that one batch, as it was for any payee that lost coverage.

## Read, and nothing found

Quotas before and after a close, burial, copies and refills, two records of one state, drafts that the relay publishes unanswered, the signatures in a backup, and later directories with other margins.
Summonses beside an opening, a splice, a friendly close and a reorg. Waivers for a revoked or spliced state, for a reused hash, and from old disks.

## Checks and tests since 0.6.2

| Change | Verdict |
| --- | --- |
| Any spend of the funding excused a claim record with no penalty records, and any window | Weaker. Now only that state's commitment excuses the first, and every record's own window is checked |
| One missed block excused a trunk's close, in a span that grew from 21 blocks to 1,062 | Weaker. It now takes the margin less one block: 44, or 1 as before with the short margins |
| The shaved lock had half the window, or a timeout 20 blocks late | Now one block of each |
| `only_the_holder_of_a_relays_ticket` expected an empty store, which now has a height from the start | It expects an unchanged one |
| `grid` allows the fees of two deposits, where it allowed one | Sound: a claim after a close now pays out after the next channel has opened |
| `a_restored_payee_takes_a_published_claim_lock_whose_neighbour_has_timed_out` is gone | Its behaviour went too. Honest locks of a state share a timeout, and a payee opens all or none |
| `one_towers_share_does_not_open_the_gated_reveal` is gone | `a_colluding_tower_cannot_rob_a_payee_that_loses_coverage` asserts that, and more |
| The tests of places, and `a_release_at_or_before_the_cutoff` | They went with places and with windows that vary. `fifty_claims_that_were_stalled` and `the_deadlines_are_those_of_the_protocol` guard the promises |
| `sleep_past_their_deadline` expects payment only for payees that had revealed | Follows from the earlier cutoff, and it counts the payer's side now. No old release's data shows an unrevealed lock that is paid on chain |
| An outage lasts until the relay is told the tip | Wider by the block that R6 requires, and judged from outside the relay |
| A handset's owner, bells in the judge, the slow page, the trickle, the 100-block wait, the restored copy's control, the tap of 0.4.0, padding of 2,000, 1,200 outcomes, `outran_its_breach` | Each has its reason in journals 2040 to 2047 or 2090, and is as strict for what remains |

Still loose: the simulator checks that a record is on disk for `Good` and not for `Taken`. A cut between two relays counts as an outage that excuses an exit. The other excuses by outage take
one block, whatever the margins.

## Not reached

Real processes, groups of four or five, the replacement of older trunks, and the towers' bids over a long window. Nothing in the second section was run beyond the tests that exist.
