# A wallet that has left is paid while its last close runs out

Bug: P3 and P22 of the promise check's part `leaving`

**How it showed.** After a restore or a close, and `leave`, a wallet collected nothing for a whole penalty window. After a restore, `leave` exited with 1 though all was sent.

**Cause.** A stored `leave` ended only when every close had, the relay's part included, and a wallet came back for a payment only after that.

**Fix.** It comes back as soon as it has sent what it can. If a close may still pay it, the order stands: it collects, and leaves again with the payment.
Otherwise the order is done, and the channel stays. `leave` fails only while a close may still pay this wallet.

**Tests.** In `leaving`: `leaving_after_a_restore_…`, the two `a_wallet_that_has_left_is_paid_…`, and `a_payment_does_not_call_off_…`.

**Cost.** While an order stands, each wake that finds a payment opens a channel and ends it.

**Not tried: commands 4.** A wallet whose relay is stopped cannot learn that a payment is held without a channel elsewhere. Opening one unasked would take the
coins at its address back in, and undo every `leave` at a retired relay. It needs a forwarding record that a relay takes without a channel.
