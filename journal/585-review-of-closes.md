# An independent review of a relay's closes

Bug: relay-1 3, 5, 6, 7, 8, 11; relay-2 3, 4, 9, 10; K21 (455 to 464)

**Broke, and fixed:** [580](580-a-pin-beside-other-locks.md), [581](581-amends-and-a-funding-kept-back.md), [582](582-strangers-that-come-back.md),
[583](583-holds-whose-split-cannot-pay.md).

**Broke, and open.** Each is an expected failure.

- Two payees put one child of 250,000 on both their commitments, in a flood. The relay buys neither out, as each has 212,000 at stake. The payer is refunded,
  and they take 400,000. So a pin that is left standing need not cost more than it wins, as the docs had said.
  (`a_relay_buys_out_a_shared_pin_that_is_dearer_than_either_lock`.) One budget for all of a relay's pinned locks was thought through and not built:
  the chain does not say which pins are one, and payees at two relays would beat it. The pin must stop mattering: a child on the relay's own output of the rival commitment, and
  the preimage read from a pinned claim; or scripts that allow no such child.
- A payee pins the commitment and then the lock, and the relay pays nearly the lock's value twice, at no cost to the payee
  (`pins_on_a_commitment_and_then_on_its_lock_cost_no_more_than_the_lock`). One limit for both would let the second pin win cheaply.
- A funding that is back over 100 blocks after it was given up costs the relay its delivered holds, which it would also have lost had the funding stayed away
  (`a_relay_takes_a_delivered_hold_of_a_funding_that_is_back_after_over_100_blocks`).
- After a second deep reorg, amends can confirm beside a funding whose coin a rival had spent
  (`amends_that_are_offered_again_before_the_funding_is_back_are_not_paid_beside_it`). The fix's own test mined the funding before the relay saw a tip.

**Read, with no fault found and no new test:** holds that follow a splice, a claim's deadline after a reorg, undone preimages, the late splice, the lending and taking of fee coins,
and the close after 1,800 blocks.

**Taken out, and their tests failed:** kept fee coins, the pooled child, waiting for a final rival, withholding amends, a void channel's deliveries, the bound on a split's child.

**Changed tests.** `gain_in_void_channel` retires the relay to get its close: as strict, and it fails without the fix. `bids[0].coin_wanted`: the same check. A loan may be in a closing
channel: right, as loans now last until the payout. The scene in `reorgs/fundings.rs` gained an assertion. "Never times out a claim whose success it has seen final" is narrower
than before, and is the fix for relay-2 3 itself.
