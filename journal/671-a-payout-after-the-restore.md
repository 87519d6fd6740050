# A restored wallet finds what the old phone's later close pays out

Bug: commands 1

**How it showed.** The relay was dead, the words were restored, and the old phone then closed. Neither wallet could move the money.

**Cause.** The payout keys were scanned only by the restore, for a backup, and after a reorg.

**Fix.** A restored wallet scans again at each wake while a relay has yet to give its backup, and whenever it looks for coins: `deposit`, a repeated
`restore`, and `leave` or `withdraw` with no channel. A wake starts no scan while the wallet lacks a channel, as an opening waits for the scan and short wakes would starve it.

**Tests.** In `dead_relays`: `a_restored_wallet_finds_…` and `a_deposit_takes_in_…`.

**Cost.** A question of 64 keys, or more for a long history, in each such wake.

**Left.** An abandoned relay is asked 64 times, after which only `deposit` looks. With no backup, the scan ends 32 keys past the last known channel, as before.
