# A second look at restores and histories

The fixes of entries 8070, 8071, 8100, 8101, 8130 and 8131 were tried together on real processes, and three seeds of [8044](8044-seven-closes-and-six-older-seeds.md) were scripted.

**A scan counted a close's payout (seeds 1920003696 and 1920005439).** A restored wallet scans for payouts while a relay is silent, and skips the channels that are closing.
But one answer of the chain can have both the commitment and its payouts, and the scan came first. It kept a claim's coin that was not final, or a breach's payout, and the close then counted that again.
The scan now also skips a channel whose commitment is in that answer. Skipping every open channel was rejected, as a lost phone may have used the same index.
The first guess for the second seed, a payment with no line, was wrong. Printing the books at each turn showed one cause for both.

**A paid claim lapsed (seed 1910001747).** It needs no cheat: a claim is interrupted and then received, towers lose the last pages, and a late restore reads only the first lock's timeout.
It is not fixed. Ending it as *elsewhere* in `on_lock_lost` if the diary `has_lost_pages` left the test failing, and was taken out.
The timeout is probably judged before the relay's bookmark shows the loss, so the verdict may have to wait for that. This was not traced.

**Two fixes broke a third.** A backup of the history had a *cancelling* order's id, and not that it had failed, so the equal order was refused for good again (N9). It now has both.
If another copy has sent that order, the diary's line wins, as in 8101.

**A reader of a 0.8.0 file.** An unlocked payment was interrupted as the wallet loaded. Until the first write, `balance` then lacked what `history` had as pending, and a statement opened at -700.
The first turn now ends it, so a reader sees the file as it is stored.

**A leave and a silent relay.** It finishes, and a held payment is later collected into the wallet. That stays: no balance shows the payment, its payer is refunded if the phone never wakes,
and waiting would let a dead relay fail every leave. Both cases now have a test in `leaving`.

**Replaced tests.** Those that 8071, 8130 and 8131 list are as strict, with two mends. `a_retired_relay_keeps_nothing_of_a_sleeper_with_an_outcome` is back as an expected failure, as the limit had no test.
The restored phone in `an_interrupted_payment_is_received_once` must also show no *elsewhere* and no second lapse.

**Tests.** `histories::scans`, `a_paid_claim_does_not_lapse`, `a_backup_has_as_cancelling` and `a_payment_that_0_8_kept_pending`.
