# Faults that a wallet's user met

All but the last three were found on real processes.

| what happened | cause | fix |
| --- | --- | --- |
| A batch of 100 was paid twice. All towers had lost their disks, the wallet had synced since, and it was then restored | The wallet renewed its channel, and not its diary | It tells all its ids again when it notices lost records. Whole lines are not told again, as a deposit has no identity and could be listed twice |
| A 0.6.2 wallet with 2,500 payments was lost 0.35 s into its first sync. Its restore knew 250 ids, and paid each of six others again | It told 1,000 whole lines first, at 50 to a page | Ids go first, at 750 to a page. That costs about 12 KB more, once |
| A restored wallet refused every payment and had no history, even after three syncs | A sync did not wait for a diary that its restore had gone on without, and on a fast link it always ended first | While ids may be lacking, a sync waits for towers that have not failed in that wake |
| That was the fate of each restore whose directory had the towers' replaced keys | A tower's redirection counted as its failure | The wallet dials the new key at once |
| A webhook's receiver would have dropped new sales after a restore | An office from a backup gave old numbers out again | A number follows from its event's time |
| A typed `1,250.50` before an empty memo was read as 1.00 | Its row was no longer than the heading | Such a row is refused, if the next column is the memo or the name. Other columns often have numbers of their own |
| A wallet would have paid a repeat for up to half a second after it had read a late diary, or for as long as a third group was silent | It took orders once the pages were read, and not once they were taken in | It now waits for that, and takes them in though other groups are silent |
| A restored payee showed a paid claim as *lapsed* (cheat seed 251007602) | Probably a backup that moved the payment back to an earlier channel, whose lock then timed out. A fixed scene of that gave the same answer | No backup moves a claim to an earlier channel |
| A batch of 8,192 has a row rejected after a restore | The relay counts a delivered payment until it has taken the hold on chain | None. `--resend` pays the row later |

`last_page_was_dropped` had lost its failing half when the other half was fixed. `no_tower_took_the_last_page` now has it.
