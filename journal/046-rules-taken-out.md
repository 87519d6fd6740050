# Taking each rule out

Each rule was taken out of a scratch copy, which then ran up to 1,500 seeds, stopping at three failures. If none
failed, the scripted tests ran. All but R12 were tried before splices existed. R12 ran only the tests and the 60 quick seeds.

| rule | taken out | caught by |
| --- | --- | --- |
| R1 | a release counts in any status | seeds: `panic`, `promise 3` |
| R1 | releases count past the cutoff | seeds: `deadline` |
| R1 | a refund can turn into a delivery | \* `a_refund_in_doubt_stands` |
| R2 | forward before the hold is irrevocable | seeds: `promise 1`, `promise 3`, `violation` |
| R2 | refund a forwarded payment at the cutoff | seeds: `promise 1` |
| R2 | give a trunk lock back under a claim lock | seeds: `promise 1` |
| R3 | a claim on chain does not count | seeds: `promise 1` (3 in 1,369) |
| R3 | no repayment between relays | seeds: `trunk money` (2 in 1,500) |
| R3 | a closing channel takes reveals | \* `a_reveal_that_arrives_once_the_relay_is_closing` |
| R3 | no close at the payee's deadline | seeds: `deadline`, `unexpected close` |
| R4 | reveal without towers | seeds: `R4` |
| R4 | a claim record without the penalties owed | seeds: `R4` |
| R4 | reveal under any lock | † `a_payee_reveals_nothing_under_a_shaved_claim_lock` |
| R4 | a revealed lock may be cancelled | † `a_revealed_claim_cannot_be_cancelled` |
| R5 | received at settlement | seeds: `promise 1` |
| R5 | a refund is shown before it is safe | seeds: `R5` |
| R5 | the payee never repays | `a_payee_repays_for_the_refund_token` |
| R6 | deadlines fire while catching up | \* `a_relay_that_starts_reads_to_the_tip` |
| R6 | locks are offered on a stale height | \* `a_relay_that_has_lost_the_chain_offers_no_lock` |
| R7 | the relay sends before its commit | seeds: `R7` |
| R7 | the wallet does not store its channel | seeds: `R7` |
| R7 | replicas do not sync | seeds: `promise 2` |
| R8 | a stale wallet publishes | \* `a_wallet_that_learns_that_its_store_is_old` |
| R9 | sign before the splits | seeds: `R9` |
| R10 | a state number is used twice | seeds: `R10` |
| R11 | no floor under trunk balances | \* `one_way_traffic_moves_on_to_new_trunks` |
| R12 | the old channel updates during a splice | quick seeds: `promise 3`, `left over`; scripted tests |
| R12 | the phone takes a splice as final unseen | quick seeds: `promise 1`, `promise 3`; scripted tests |
| R12 | the old state is not covered | † `known_limit_after_a_deep_reorg_towers_punish_the_old_channel` |
| R13 | acknowledge before the write | seeds: `R13` |
| R13 | acknowledge a spent funding | seeds: `R13` |
| R13 | acknowledge on a stale height | \* seeds: `R13`, once towers could lose the chain for long |
| R14 | records can be overwritten | \* `not_even_its_uploader_overwrites_a_record` |
| R15 | a late claim record is taken | seeds: `R15` |
| R15 | a late penalty record is ignored | \* `a_tower_acts_on_a_record_that_it_copies_only_after_the_breach` |
| R16 | records go once the funding is spent | \* `towers_keep_their_records_through_a_close` |
| R17 | no recovery after a restart | `an_emptied_replica_and_one_that_lagged`; \* seeds: `promise 2`, once a lost disk came with a laggard |

\* The test, check or fault was added for this. † Needs a cheating party; random runs with honest ones miss it.

## What failed

- The first test for R14 passed with the rule out: it overwrote state 0, and the thief published state 1.
- One result was false. A copy that kept old file times made cargo reuse the previous mutant, which was
  noticed only because R3 failed with R17's finding.
