# A deposit beside a withdrawal with no channel

Found by two testers of the clients, on real processes.

**How it showed.** `deposit` failed with "this wallet has a channel already, or is opening one", which was false, after the faucet had paid.

**Cause.** A wallet asks for no channel while a withdrawal from its coins is stored, and that refusal has only one wording.

**Fix.** `deposit` lets the withdrawal finish before it asks the faucet, as it does a `leave`. If it cannot, it deposits nothing and names the withdrawal.

**Test.** `a_deposit_lets_a_withdrawal_with_no_channel_finish_first`.

**Costs.** Behind a withdrawal that waits 100 blocks, `deposit` fails after `--wait`, and no longer at once.

**Left.** The library's `open_channel` still has the old wording in that state.
