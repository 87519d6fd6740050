# An unfinished restore named spent money

An independent test of restores found it (final2-2). Its message added up every channel whose close was unread. It now takes the figure that `balance` shows, which `a_second_restore_never_counts_a_channel_that_has_paid_out` tests. The message has no test of its own.
