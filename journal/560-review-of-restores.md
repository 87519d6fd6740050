# An independent review of the fixes for restored wallets

It took on journal 420 to 432, and 543.

| Attacked | Result |
| --- | --- |
| A slow clock, against a later restore | Broke: 561 |
| A lying backup, for a wallet that has forfeited its channel | Broke: 562 |
| An honest restore with a late verdict | Broke: 563 |
| A backup that lists a finished payment, for a restored file | Broke: 564 |
| `cancelled` for a withdrawal that is signed | Broke: 565 |
| A label of 0.4.0, on that release's stored network | Held. It had no test, and now has `a_payment_that_a_release_left_held_is_restored_and_its_repeat_is_refused` |

These held, by reading only:

- Two signed states of one number, against `returned_since`. A phone signs one commitment for each number. It signs only splits ahead.
- A fair lock's receipt as a state, stale answers across calls, and one id for two payments.
- A hold that a close saves, in a revoked commitment: the relay then has the whole channel.
- K5 needs no check at the relay. Towers' low height is never ahead of the chain, so the phone alone bounds a life, and a dishonest relay would not check.

Read, and left open:

- A hold that only a commitment saves has a live state before it. If a deep reorg lets the payer publish that one, the relay bears a payment that it has delivered.
- An answer of towers that is held up for under 15 s shortens a life by as many blocks.
- A relay of 0.4.0 refuses a label with the longest memos, which is now 8 bytes longer. Relays are upgraded first.

## Changed tests and checks

- The check of "nothing was withdrawn" is stricter than it was.
- `a_made_up_next_state…` has the same case and assertion.
- `a_lock_that_comes_too_late_for_a_slow_payee_costs_it_no_channel` had its workload changed to pass. Its first one now has the payee's offer a round trip later, so
  the lock goes out before the burst of blocks, and the relay closes in mid-claim. An offer with a fixed expiry that is made 3 s later does the same, so the
  close is K7's, and K5's fix only leads there. That workload is back as an expected failure, `a_slow_payee_keeps_its_channel_when_blocks_overtake_its_claim`.
