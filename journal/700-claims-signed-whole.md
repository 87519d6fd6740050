# Claims that could be cycled, and budgets that could be kept

Bug: transactions 1 and 2 for claim locks; transactions 6; the keeping in K3

On a ledger that forgets, a relay cycled its towers' claim out, and a payee cycled its relay's timeout out. A stranger also kept 47,176 of four locks' budgets.

**Cause.** In the host's commitment a success took the phone's key alone. The phone could sign any spend, and its record's signature let anybody add an input.

**Fix.** A new kind of channel, in which that leaf takes both keys. The host signs two whole successes, and sends them with its proposal: the phone signs a draft
first, and the host can publish it without ever answering. The reserve is 86 more, for the seal. Claim record 3 has only whole signatures. It is written for the older
kinds too, where the phone signs the same two alone, so a relay gains nothing against towers by never splicing.

Dropped on paper:

- *One success, at the whole budget.* Every honest close in mid-claim would cost the relay 12,000 a lock.
- *The rest of the budget as a plain output, or an anchor on the cheap success.* In a flood the relay replaces the full success by the cheap one and a dear child,
  and then withdraws the child. So the rest waits a penalty window.

**What it broke.** A child takes a block slot, where an added coin took none. In a mass stall the claims' own rate made the quote, towers added children, and 12 of 60 payees
lost. A quote that is level with the top rung now gets a child only in the last blocks. The record's three more signatures pushed 25 payments at 8 kbit/s over 30 s, so it has three more sizes.

**Tests.** `successes::` and two in `guesses::` in the channel crate; `cycling::on_a_ledger_that_forgets::`, whose payee now also tries its real success with a child;
`a_payee_does_not_keep_the_budgets…`; `…secures_both_balances_with_holds…`.

**Costs.** 128 or 192 more bytes a lock in a proposal, and 192 in a record. Two or three more signatures a lock to make and to check. A bid over 4 times the usual fee pays the whole budget.
The relay sweeps the rest of a budget, a penalty window later. A record shows a batch's size more closely.

**Left.** A stranger can still burn the budgets: what a phone can spend in a flood without its relay, it can spend in empty blocks. Charging the payee instead would let a
stalling relay burn a payee's money, and a lock of 1 has nothing to charge. In a flood above the budget, a child on an anchor can still be cycled or pinned on a ledger that forgets.
