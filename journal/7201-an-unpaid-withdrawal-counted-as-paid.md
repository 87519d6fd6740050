# An unpaid withdrawal counted as paid

The promise check killed a `withdraw` before its splice was signed, and restored the wallet. The history had the withdrawal as `elsewhere`, with its whole amount as its change, beside as much brought forward.

**Cause.** Such a withdrawal is `cancelled` only once the close that has outrun it is 100 blocks deep, as a reorg could still pay it. Until then its line counted as paid, though the balance had the money.

**Fix.** Once that close is final, the line's change and fee are 0. It stays `elsewhere`, and its id stays used, until the close is buried. The format is the same, as no withdrawal had been `elsewhere` without a fee.

**Test.** `a_withdrawal_that_a_restore_has_outrun_changes_nothing_before_it_is_cancelled`, and the part `restores` of `tools/promises`.
