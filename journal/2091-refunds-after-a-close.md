# Refunds after a close

## The problem

A hold in a published commitment waited for the vault's window, then for its expiry and another window. So a payer whose channel had closed
had its refund up to two hours after the expiry, though its relay had decided in time. That broke promise 1 with every server running.

## Options

| option | result |
| --- | --- |
| The relay sends the refund by itself, while the phone sleeps | It needs the phone's signature for each hold in each state. Rejected for its cost |
| One joint spend of the vault that pays the refunded holds out | It works once. Holds that are refunded later would wait as before |
| A third leaf in the vault, which both sign at once | It adds 32 bytes to every split, and to its prepaid fee |
| **No wait in the split's leaf** | Built. Both sides sign a split's sequence, so the script's own check added nothing. The *early split* is the same transaction with sequence 0 |
| The trunk lock's waiver, which fixes a payout of all but 680 | A refund of 1,000 would lose most of itself |
| **A waiver that signs its input alone** | Built. The phone's signature is needed beside it, so the phone picks the fee. The reserve's 160 pays all but about 10 |

The phone asks, and the relay keeps nothing: it signs from its record and the published commitment, for up to 64 holds once a block.
It gives the waivers with the early split's signature, so one wake sends both transactions. The phone does not store them either.

An early split ends the penalty window. So the relay signs none for a revoked state or while its disks may be old, and a restored wallet never signs one.
A restored payer therefore still waits one window from the close, and no longer for the expiry.

## Results

On real processes with a window of 1,800, a refund in a closed channel is shown before its expiry. The earlier scripts allowed it no sooner than 3,600 blocks after the close.

The first 400 seeds had 8 failures, all of one kind. A hold of 1 to 10 does not pay for a spend with a waiver, so the phone left it, as it does any such output.
The relay took it for money that a lost phone might want, and kept the channel for 60 days. Both now use the same bound.

## Tests that changed

- `every_path_of_a_phone_channel_has_its_guards` signed a hurried split again with both keys, which the new leaf allows on purpose. It now expects that of the new kind only,
  and checks of every transaction that its own signatures refuse a shorter wait.
- `comes_back_is_shown_only_after_its_expiry` asserted the late refund. It is now `comes_back_is_shown_before_its_expiry`.
- Three tests had the late refund in their setting. `an_heir_tells_the_old_relay` has its waivers withheld, `a_small_hold_that_came_back` lets the next channel open first,
  and `a_refund_that_only_the_published_state_has` counts the fee of the deposit that now follows.
