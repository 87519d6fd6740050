# A relay hung up on this release's restores

**Found by** an independent check of clients' records (final3-1). It came with journal 6305.
The call for a backup named no features, so the relay of a wallet with several purses took it for an old app. The wallet stayed in doubt, and could leave its holds on chain.

**Fix.** Every hello names the wallet's features. **Test.** `a_restored_wallet_with_several_purses_gets_its_relays_backup`.
