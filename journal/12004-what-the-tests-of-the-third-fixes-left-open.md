# What the tests of the third fixes left open

Three independent tests of the core, the clients and the operator's tools found 15 bugs, and five tests of the fixes found 21. Most have entries of their own. This has the last three to be mended, and those that are open, with the causes as the testers read them.

## Mended last

These had no independent test of their own. The finders' scripts were run again.

- **Heralds kept a reveal from every short wake on 2G,** and eight orders were refunded. Sending them in one wake only had not ended that on real sockets. Now nothing goes ahead of a reveal unless the dial was quick. All six traders then collected at the second wake. So on a slow link an order can again be paid twice after a cut, a restore and an abandoned relay. Test: `nothing_goes_ahead_of_a_reveal_after_a_slow_dial`.
- **A payroll of 0.9.0 was told that an unchanged number had moved.** A firm that followed the advice paid 336 rows twice. An unsent row of 0.9.0 has no known number, so a number that a sent row shared was not looked up, and "not asked" was taken for "has left". Now such a row has every number looked up. It has no test in the project yet, as it takes a batch of over 8,000 rows that 0.9.0 began.
- **One sum that passed through 40 wallets earned 29 of a relay's 50 million as floats.** The earned parts now take a quarter at most, so all floats take a half. He now gets 15 million, and the honest payment is saved, but the script asks for a quarter in all and still fails. Test: `one_sum_that_passes_through_many_wallets…`.

## Not mended

| Find | New | Cause | Suggested rule |
| --- | --- | --- | --- |
| In a half-done upgrade, no coins are kept for an accepted sale in bound notes | Yes | A peer of 0.9.0 reports no draws, and its intake is dropped | Keep what 0.9.0 last offered it until it has reported |
| After a reorg, a withdrawal's coins count as cover again | No | `Withdrawals::tend` has cleared `leaving` | Count each undone transaction that `is_ordered` |
| A backup from mid-renewal calls a paid order *rejected* | Yes | `renew_lapsed_orders` ends it before the diary is read | A restored file leaves it open until then |
| An image from before an idle sync accepts a sale that is refunded | Yes | `Ready` counts as hearing, and does not make the image stale | Let the hello name the limit that the phone believes |
| A herald without its reveal gives a restored trader two lines, or an order that declines buyers | Yes | The herald cannot say whether the reveal left | |
| Delivered orders stay *pending* through short wakes | Yes | No wake lasts for all their dockets | Store each docket's progress |
| A restored app accepts no notes at a relay of 0.9.0, with tiers and no passes | Yes | `knows_limit_of_sales` waits for a message that it never sends | A welcome with no limit means none, while passes are off |
| A retirement sticks beside a sealed tower and a dead one | Yes | One gone and one `Missed` satisfy neither `allow` nor `is_hopeless` | Decide that mix, or let `--force` name and pass over those records |
| Replicas of 0.9.0 end once a new one leads | Yes | They cannot read its records, and elections ignore releases | `apply` refuses to give a new program to some of a relay's hosts |
| Moving a leader stops its relay if its followers have no link | No | `why_needed` asks only whether each is ready | Report Raft links between followers |
| Namesakes hold up a payroll of 0.9.0 | No | `know_moved_rows` takes only a single match | First take out the rows that match by payee |

`--cheat relay --seed 1126000078` ends frozen, and is untraced.

## Changed tests, as others judged them

- The two tests of late holders now expect failure. The reviewer found [that trade](12600-a-late-tower-and-a-silent-one.md) right, but the plain case for five towers is untested. `a_colluder_that_tells_only_some_mates…` checks a sum where it had balances, and waits longer.
- `sales_wait_whole_for_room_on_a_trunk` sells less than it did, and `a_sale_is_paid_however_little…` may sell nothing in one case.
- `a_restored_shop_that_repeats_an_order…` no longer pays without a memo, and `restored_payees` no longer has dockets in its case on chain.
- `sick_leaders.rs` has one heir with less CPU than before, and a helper that avoids the new memory of six seconds.
- The simulator's [repeated hello](12800-the-simulator-never-repeated-a-lost-hello.md) was checked against the real dial by someone else, and so were the [two mended set-ups](12811-two-tests-whose-set-up-was-wrong.md).

## Tests that failed once, on a machine with a load of 150

`no_payment_is_lost_or_refunded_while_nodes_are_restarted…` names a leader before a restart of 13 nodes, and another led by the time that its relay's turn came. In `a_replica_with_no_quorum_raises_the_alarm…` the chain hung up during `mine`. Both passed alone, and why those leads moved is not traced.
