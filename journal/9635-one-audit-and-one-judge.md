# One audit and one judge

**Problem.** Three programs judged a run: the audit, `tallyfern-check` and the Python judge. CI never gave the second a real run, and it had fallen behind: it knew no fourth replica, no notes and no witnesses.

It is deleted. Each rule that neither of the others had has moved, with its planted fault.

| its rule | now in | guarded by |
| --- | --- | --- |
| A penalty takes the vault itself, with the secret, in time, and for the victim | Audit | `a_penalty_takes_the_vault_within_the_window`, `no_secret_opens_the_vault` |
| A thief gets only the rest of a claim's budget | Audit | `a_thief_gets_back_no_more_than_the_budget` |
| Missing `tower_ack` lines excuse no theft | Audit | `one_acknowledging_tower_that_runs` |
| A commitment is of the side that its line names | Audit | `a_commitment_is_of_the_side` |
| No transaction spends what is not there | Audit | `the_chain_makes_no_money` |
| Only a reorg undoes a penalty | Audit | `a_penalty_may_be_missing_only_if_a_reorg` |
| A summons has a restore before it, and a commitment after it | Audit | `a_summons_needs_a_restore` |
| Miners got what a phone calls fees, apart from its own dust | Audit | `fees_that_no_miner_got`, `only_the_tiny_holds_of_its_own_close` |
| Only a breach of the hold's own channel leaves it *elsewhere* | Audit | `only_a_restore_and_a_breach_together` |
| `saved` comes before any decision, and again only after a restore | Audit | `a_history_that_does_not_fit_its_script`, `only_a_restore_in_between` |
| News needs coverage, its tap and its block | Audit | `a_wallet_has_news_only_with_coverage` |
| An awake payer hears any outcome within 30 s | Audit | `a_payer_with_thirty_seconds_of_coverage` |
| One close, cheat or restore causes one commitment, and a restore only the relay's | Judge | The lies `close_again` and `close_for_a_restore` |
| Coverage is as scripted, within 5 s | Judge, as P0 | The lies of P0 |

The last two are not in the audit, which decides the exit code of every run in CI. One needs all the other causes of a close, which the judge has. The other would fail on a busy machine.

The judge already had these, in its own way: closes in mid-claim and over void drafts, with the relay's stated cause (P8), a new channel after a close (P13), a negative penalty only for a cheat (P9), and no excuse for a slow tower (P4).
Its other rules were the audit's too. One has no home, that the drain does not begin before the script's end; P0 finds the wakes that this would skip. Its generator of scripts is gone; the judge's part `day` has the same kinds of faults.

**Checked against real runs.** The old and the new audit agreed on 28 of 29 runs, six of them with breaches or cheats. In the other, an overload that already failed, the new one also found 1,961 payers that were told late.
Four more hard runs gave the same verdicts under both audits and the deleted checker. On one run the deleted checker was wrong: it took the first of a commitment's two `published` lines, and so missed the breach that explained an *elsewhere*.

The audit now keeps every unspent output, and each transaction since the set-up. It has not read a full-size chain since.
