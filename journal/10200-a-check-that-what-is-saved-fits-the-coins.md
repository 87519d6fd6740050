# A check that what is saved fits the coins

An independent test of the core found three ways in which a relay of 0.9.0 saved a payment that it could not deliver (entry 10201). Tens of thousands of random seeds had shown none, as the simulator only asked at the end whether payees had been paid, and excused a relay that was short of funds.

`sim/src/checks/cover.rs` now runs after every step of a world whose relays have limited funds. It reads what phones have shown as saved or accepted, and what relays have stored. It uses none of the relay's own sums. For each relay:

    what its payees lack in room + twice the largest payment from a peer  <=  its coins + its side of all its trunks - the fee reserve

That is the least that a delivery takes, against all that the relay could get back. So it is looser than the relay's rule, and any breach of it is a promise that cannot be kept.

On 0.9.0's code it fails each test of `promised_twice.rs` at the step that saves the last payment:

| Case | Payees need | The relay has |
| --- | --- | --- |
| A cut link | 10,433,728 | 10,160,299 |
| A payer signs late | 11,371,136 | 10,160,299 |
| One room, promised twice | 9,283,374 | 8,006,114 |

**What it misses.** With a late payment of 700,000, 0.9.0 left the payee unpaid while the check held: the money was there, in a trunk's cap that the relay never took back. The tests therefore also collect.

**A wrong first version** stopped counting a trunk at the block of its close, though its payout becomes a coin only once that is final. It raised two false alarms.
