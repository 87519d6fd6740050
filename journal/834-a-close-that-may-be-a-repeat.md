# A close that may be a repeat

Bug: the rest of commands 8

After a `close` that never reported, and a payment to the next channel, `close` exited with 0 and closed nothing. It may as well be a script's repeat as a new order,
so either guess is wrong for somebody. It now exits with 1, as often as it is given, and names `close --next`, which always means the present channel.

Test: `a_close_is_no_repeat_once_the_next_channel_has_been_paid`.
