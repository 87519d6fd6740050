# A penalty is listed twice

Found by a tester of the core, once, beside [1580](1580-a-letter-that-outlived-its-payment.md).

A restored wallet's history had two `penalized` lines, each with the fee of 320. The chain had one penalty, for the channel of a void splice, which its relay must publish. The wallet left with just what the chain had paid it.

**Cause,** by reading. A reorg has a restored wallet ask its relay for backups again. They list the spliced channel, which the relay is now closing. `restore_channel` does not look
among the spliced channels that the wallet keeps, so it takes that for another phone's. If the wallet learns only then that the splice is void, it follows one close twice.

**Open.** Skipping those backups is untried: it changes restores, and would need all their checks.

**Test.** `lists_the_penalty_of_a_void_splice_once` is expected to fail.
