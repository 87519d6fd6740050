# Old history counted from the day of the restore

This was a known issue (K12). The diary lets lines go after 90 to 180 days, and a restore brought their sum forward on its own day. So every earlier statement lacked that sum. If a diary has let pages go and lacks no others, a restore into a new file now dates the sum before every line that it has kept. The test is `the_sum_of_the_history_that_was_let_go_counts_from_before_the_rest`. Orders that never left the phone are still missing from past statements.
