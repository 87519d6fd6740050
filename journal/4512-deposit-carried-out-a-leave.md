# `deposit` carried out the leave that it should call off

An independent test of the wallet found W4: after `leave` with no coverage, `deposit` sent everything to that address. `call_off_leave` cleared the standing order, and left the wish to end the channel.
It now drops that wish unless a farewell is signed. An unsigned payout of plain coins goes to the wallet's own address, as it [may cancel a funding](1102-a-deposit-after-a-cut-leave.md).
If the relay had been asked already, the channel closes on chain to the wallet itself. Test: `deposit_calls_off_a_leave_that_was_only_stored`.
`a_leave_that_is_called_off_before_it_has_signed_takes_no_later_coins` expected the earlier coins to leave, and now expects them to stay.
