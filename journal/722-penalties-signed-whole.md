# Penalties could be cycled out, pinned and rewrapped

Bug: transactions 1 and 6, for penalties; K23

A record's signatures fixed only the payout. So a cheat could add an input to a penalty, and then keep its budget, pin it, or
[cycle it out](515-replacement-cycling.md) of a mempool that forgets.

**Fix.** Version 2 of the record signs two whole transactions for each output, in place of that signature: one for 320, and one for 8,700 with an anchor.
Until the window ends, no other spend of a vault exists but the victim's own. It is written for channels of every kind. Towers tell the versions apart by length.

What was dropped on paper, with a cheat that has every rung from a colluding tower:

- *An anchor on each rung.* It holds the cheap rung in the mempool with a large child, or brings it back with a dear child that it then withdraws.
- *One transaction for the vault and the claim locks.* It replaces that by a lock's second stage, and the vault's penalty goes too. A side's own
  penalties had the same flaw, as it could send a dear joint one again after they had gone apart. Each output now goes alone.
- *The whole budget on the top rung.* That bids 73, and keeps claims out. 8,700 bids 52 to 54, above the flood at 50 that records must beat alone.
- *One rung.* Every mass breach would then fill its blocks at 52.

A lock's penalty has no deadline, since its second stage starts a new window. So it starts at the usual rate, behind every vault, and a busy tower offers it only after its own vault. The pace first counted
cases, saw none finish while their locks waited, and bid a long queue up. It now counts transactions.

A sham with an empty vault did have towers pay its fee. An output under 160 is now left alone.

**Tests.** The towers' `ladders::`; the penalties' cases of `ledger_that_forgets`; `secures_both_balances_with_holds`;
`the_victims_own_penalty_of_a_vault_has_no_input…`; `a_sham_with_an_empty_vault_asks_for_no_fee`.

**Costs.** A record has 160 bytes and 264 for each claim lock, where it had 96 and 136, and takes twice the signatures. A claim lock takes a block slot of its own, and so does a
tower's coin. In a flood at 3 the victim gets 8,700 less of the cheat's reserve, where it got 600 less.

**Left.** Above 52, only a child raises a penalty, and a ledger that forgets lets a cheat cycle that out. A key on the anchor would not stop a colluding tower.
States that were revoked before 0.6.0 keep their old records until the channel's next splice.
