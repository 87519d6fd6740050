# A backlog that ends with a block

Found by the simulator, plain seed 98504393. Open.

**How it showed.** `deadline`: a payment with its cutoff at 58 was refunded at 60, not 59. Its notice had left 40 s late.

**Wrong guess.** The notice is no fault. The relays were partitioned from 12.1 s to 57.6 s, and it left as their link came up, 95 ms later. The payee slept from 50.6 s to 70 s, so the refund is right.

**Cause.** The payer's relay had lost the chain too, and had 25 blocks to read, at 40 ms each. It committed block 59 just before 60 was mined, so no outage was noted for 59.
The word that 59 was the tip came 1 ms after that, along with block 60, and a relay may not act before it (R6). The check takes a relay that has committed the tip for one that can act on it.

**Not changed.** The relay keeps its rule, and the refund is one block late and 28 before the expiry. To count that moment as an outage would widen what the check excuses.

**Tests.** `catches_up_just_as_a_block_comes` is scripted, with no partition between relays, and is expected to fail. Of backlogs of 20 to 29 blocks only 25 fails:
a shorter one delays nothing, and a longer one is an outage. `a_shorter_backlog_delays_no_refund` is the control.
