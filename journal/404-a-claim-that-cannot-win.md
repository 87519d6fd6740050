# A preimage in a claim that could not win

Bug: wallet-2 1

A relay published a fair lock, and handed its letters over three blocks before a timeout of its choice. The phone broadcast the preimage,
and the claim was late: the lock was padded to 36 kB, or its second stage was underpaid, or the chain's answer was old. The payer
spent 200,201, and the payee got 0.

**Cause.** The margin was three blocks from a tip of any age, with nothing for the link or the fee.

**Fix.** The resolver names each standing lock, with its deadline and fee, and `may_reveal` judges it whole. A claim needs three blocks,
the answer's age, its batch's bytes at 8 kbit/s, and a fade. Once the chain has answered the question that carried it, it goes on however late.

| Its preimages | Fade | Fee |
| --- | --- | --- |
| Have never left the phone | 20 s, and at least half of each note's own window | Within the lock's budget |
| Have left behind the towers' gate, with no quorum | Half of what the window has over 5 blocks, up to 20 s | Within what the claim can pay |

The second row is looser because a colluding tower may have the preimages, and silence then loses too. So the phone reveals off chain
only what it could claim alone after a close of its own, and a relay batches no more (`rescue.rs`).

**Tests.** All of `late_claims`. `a_small_lock_is_opened_and_claimed_with_three_blocks_left` asserted the fault, and is now
`…_with_time_for_a_fade`, which also demands that the claim is made. In `several_unopened_locks_are_paid_…` the nearest payment
lives for 65 blocks in place of 36, as it would otherwise not share a state with 600 others.

**What failed.** A fade of 30 s refused payees that woke at their cutoff. Asking the deadline fee of every lock refused honest ones of
over 160 payments with hours left, so the going rate will do with a penalty window to spare. The first version only declined on chain. A relay could
then pad a batch, fill its quota at the towers, and have one tower read a record that the phone would never claim.

**Cost.** A batch near its cutoff has 26 to about 80 payments, so a large backlog there takes more round trips. A lock that is declined times out, and its payments are refunded unless their cutoff is still to come.

**Left.** A claim that has left behind the gate with a window of 5 has no time for a fade:
`a_claim_with_the_shortest_window_outlasts_a_fade_or_is_not_made` is an expected failure.
