# Each cheating test fails without its rule

A test of a cheat can pass because the cheat is broken. So each guard was taken out in a scratch copy, one at a
time, and `crates/sim/tests/cheats` run. "Grid" stands for one or more of its ten tests.

| Taken out | Fails |
| --- | --- |
| R4: amount, window, timeout, deadline (each alone) | `…reveals_nothing_under_a_shaved…` |
| R4: waiting for the revocation | `…reveals_nothing_until…` |
| R4: no cancel after the reveal | `a_revealed_claim…` |
| R4: the claim record | `one_tower_takes…`, `a_fair_claim_lock…`, `a_colluding_tower…`, 7 more |
| The gate's second share | `one_towers_share…`, `relays_and_towers_learn…` |
| The urgent close; its limit to short windows | `a_payee_closes_over…`, 2 more; `…does_not_close…` |
| Its use of the complete state; of the chain's word | `a_payee_closes_over…`; that and `records_reach…` |
| Second stages at towers; their child | `towers_send…`, `sixty…`, grid; `towers_send…` |
| Going direct after 4 s | `records_reach…` |
| The MAC on attestations | `…takes_no_height…`, `forged_acknowledgements…`, `records_reach…` |
| The seal on envelopes | `an_envelope…` |
| R5: received needs a guard | `…shows_received_only…` |
| R5: checking the token; staying in session after a forged one | `a_forged_refund_token…`; `a_peers_forged…` |
| R5: refunded needs safe money | `…token_while…`, `a_relay_that_calls…`, 6 more |
| R5: safe needs towers | `…token_until…`, 2 more |
| Counting a signed settlement | `…token_when…` |
| Keeping uncovered states | `a_hold_comes_back…`, `…token_until…` |
| Only offered holds; only owed repayments | `a_payer_signs_no_debit…` |
| R8's proof | `a_relay_cannot_make…` |
| R9 | `…withholds_its_split…`, grid |
| R10 | `…signs_one_content…` |
| R11: the balance; the cap | `a_guest_cannot_run…` |
| R13 | `…closed_unseen…` (both), grid |
| R14: trying every uploader | `junk…` |
| R15: late claims; late penalties | `…told_an_old_height…`; `…holds_back…` |
| Following a second stage: tower; relay | `a_second_stage…`; `a_payee_that_publishes…` |
| Watching every output | `a_rewrapped…`, `a_second_stage…` |
| Buying out a pin | `towers_buy_out…` |
| A relay's own penalty | `a_payer_that_publishes…`, `…revoked_trunk…`, 6 more |
| Taking a delivered hold | `a_payer_that_closes…`, grid |
| R2: forwarding only irrevocable holds | `a_hold_whose…` |
| The release token; the fee | `a_release_with…`; `a_relay_turns_down…` |
| R3: preimages from the chain | `a_payee_that_cancels…` |
| Closing at the payee's deadline | `a_payee_that_sits…` |
| A trunk guest's checks of adds, repayments; returns | `a_guest_signs_no…`; `a_host_cannot…` |
| Closing a trunk in time | `a_relay_closes_in_time…`, `a_peer_that_claims…` |
| A relay's rewind after a reorg | Grid |
| The records' cipher | `relays_and_towers_learn…` |

**What survived at first.** The rewind: a reorg that mines the same commitment again changes only its height.
The grid now lets one side's commitment confirm, and replaces it with the other's. Two removals were themselves
ineffective and were redone: one for watching outputs, and a shared store key for R14.

No removal was tried for `a_relay_that_uses_up…` or the `known_limit` tests, which assert a loss or its bound.
