# An earlier relay was told a secret of the current channel

Bug: wallet-1 12

It said `Behind` in a visit, and got the current channel's tag, its state's number and its relay's last secret.

**Cause and fix.** The message was answered before the check for a visit. It is now ignored in one.

**Test.** `an_earlier_relay_is_told_nothing_of_the_channel_at_the_next`.

**Cost.** None.
