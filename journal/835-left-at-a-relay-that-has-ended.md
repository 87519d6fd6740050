# A wallet that has left, at a relay that has ended

Bug: commands 4

Only a channel tells the other relays where a phone's payments go, so such a wallet was never paid again.

Once its directory says that its relay is retired or abandoned, a sync opens a channel at another, and leaves it for the wallet's own address.
Neither step has a fee, so the coins are back where they were, and the `leave` is not undone. Payments then follow it as usual.

Cost: that one sync takes about six blocks, the history gains two lines, and the new relay pays for a funding and a close.

Tests: `a_wallet_that_has_left_is_paid_after_its_relay_is_stopped`, and `a_wallet_that_has_left_keeps_its_coins_on_chain_…`.
