# A restore dropped a channel with no state

An independent check of clients' records (test-record-6) showed that 0.7.0 could sign a splice before towers had its state. Signing was mended, but a restore from such a diary still dropped the channel, and lost the balance if the relay was gone. It now follows the channel with an empty state, as the summons and the exit need none. The money shows once it is paid out. The test is `a_restore_takes_the_exit_of_a_channel_whose_state_no_page_has`.
