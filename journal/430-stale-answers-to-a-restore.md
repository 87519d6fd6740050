# Stale answers to a restore

Bug: wallet-1 7

A relay that never had the phone answered its call for a backup with millions of `Stale` messages. That used up the numbers of its hellos, and every relay refused it from then on.

The first such answer now ends the call, and the next call waits up to 16 s. Using the numbers up takes 2^23 calls, or four years of coverage.

Test: `a_stranger_relay_cannot_use_up_the_numbers_of_a_restored_wallets_hellos`.
