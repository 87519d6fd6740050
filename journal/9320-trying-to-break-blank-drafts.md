# Trying to break blank drafts

Someone who had not written [blank drafts](../docs/reference/protocol.md#blank-drafts) tried to break them. No way to take money or strand a payment was found.
The relay then closed a channel whose blank lock did not fit two budgets, and this check wrongly judged that only a rich gang could cause that. A hung peer can too ([9300](9300-blank-drafts.md)).

Beside the scripted tests, 2,100 seeds with faults ran, and 1,200 of them with one draft in three forced to miss. So did 420 with a cheating relay, 270 with a cheating phone and 220 with a cheating peer.
Three cheats' seeds failed: the two below, and one with [replacement cycling](../docs/real-chain.md#replacement-cycling).

## No seed reached one

A random run's payments have at most 150 blocks to their cutoff, and a blank draft needs 10,800. So every sweep would have passed without testing it.
Longer lives would have made each run many times as long, and no fault would have reached a deadline. The lead is a setting of the relay instead, and three seeds in four shorten it.

## What the checks gained

- **R2 by signatures.** The check makes each signature that would open a signed lock, and looks for it in all that relays have sent. It does not ask the relay whether the lock is blank, so it also sees a withdrawn draft's successes and a backup that signs too much.
  At first it took only complete states for irrevocable, and blamed a relay whose payer's next state was final on chain.
- **Closes.** A blank lock is no cause for a close, nor is a lock whose payments the payee has shown as received.
- **Syncs.** A payee that is up to date has claimed every letter that waited at its wake. The bug that 80a00a9d fixed had passed every check, as a later wake collected.
  A first version asked `is_synced`, which is true between two steps of a top-up. A sync ends only on `is_up_to_date`.

## Each fix, taken out

| Taken out | Test that then fails | What it shows |
| --- | --- | --- |
| No blank draft for a state that has had successes | `the_successes_of_a_withdrawn_draft_open_no_later_lock` | The payee takes the lock on chain |
| A draft's share of the budget | `one_large_payment_ties_up_no_large_part_of_the_relays_funds` | Four locks of 344,209 for one payment, of 26.6 million |
| The count after a takeover | `one_small_payment_leaves_only_a_few_locks_standing` | |
| The bound of two budgets | `a_gang_that_gathers_drafts_and_signs_them_at_once` | 9.8 of 114 million |
| No deadline for a blank lock | `a_payee_that_returns_after_the_expiry_has_no_close_over_a_blank_lock` | A close with no cause |
| No backing within the lead | `a_payee_that_returns_just_before_the_cutoff_is_paid_with_no_close` | |
| A published blank lock's payments are absent, and the relay takes it back | `a_restored_payee_gets_every_payment` | One of two payments by the cutoff |
| `Successes` after a close | `a_payee_whose_relay_publishes_gets_every_payment` | |
| A blank backup | `a_payee_that_is_restored_gets_no_signature_for_a_blank_lock` | R2 |
| No reveal against a blank lock | `a_reveal_against_a_blank_lock_pays_nothing` | The payer pays, and the payee has nothing |

One change failed no test that was tried: listing a blank lock's letters in a backup.

## Seeds that failed

- Two cheats signed a blank draft after its timeout and published it, and the judge found the relay short. The run had ended inside the lock's window, which had never been possible, as a relay closed at the payee's deadline.
  The run now waits for that window. Such a lock counts against no budget, and ties up its own channel's room for 30 minutes.
- Seed 1210040473 fails on 6daee090 with an unexpected close, and is no bug of the product. A relay lost power while five of eight towers were down, and served nobody for 35 s (R24).
  Its peer closed their trunk at a lock's deadline. The check of trunk closes counts outages, and not that wait. It was left as it is.

## On real processes

600 phones at 300 ms ran for 70 s with all kinds of fault, and two leaders were killed. The audit was clean, and the only closes were those of the 35 lost phones.
A cluster of 0.8.0 was upgraded after 16 payees had been killed in their sync, half of them as they showed *pending*. Each then had that payment and three more, and no channel closed.
