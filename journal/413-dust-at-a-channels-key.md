# Dust at a closed channel's key

Bug: wallet-1 11

3,000 coins of 1 at a closed channel's key grew the account from 3 kB to 114 kB in each write.

**Cause.** The look for payouts kept every coin, and one that is not worth its fee is never spent.

**Fix.** Past 64 coins, it keeps only those that are worth spending.

**Test.** `dust_at_the_key_of_a_closed_channel_is_not_kept_without_limit`.

**Not built.** A cap on the rest. They cost their sender 59 each and are gifts, and a cap could hide a restored wallet's real payouts.

Dropping all dust lost a restored wallet a tiny payout of its own, in seed 42100003. Dust is now kept while the wallet has under 64 coins.
Test: `a_restored_wallet_finds_a_payout_that_is_too_small_to_spend`.
