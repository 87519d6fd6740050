# Tests for the known issues that had none

From the list of known bugs. Most of these had only been read in the code. Each test showed its bug, so no row was false. No code changed.

| Test | What it shows |
| --- | --- |
| `a_penalty_of_an_older_release_secures` | The signatures leave 86 unsecured. The test adds their payouts up, and sends no thief's version |
| `when_two_blocks_have_no_leader` | The peer gains 190,240 of a refunded 200,000, for 11,877 in fees |
| `though_their_peer_takes_one_late` | One success replaces the joint timeout, and 15 of 40 locks stand at their expiry. The relay misses no block |
| `the_host_of_an_older_trunk_pays` | 400 of the guest's locks cost the host 98,400 |
| `is_silent_only_about_claims`, `something_else_now_and_then` | The leader stays for a minute, and its payment waits |
| `has_used_and_paid_back` | Four hours on, the room is still in the sleeper's channel |
| `takes_the_last_receipt_too`, `a_lowered_number_does_not_hide` | The chain's store opens without the write |
| `a_full_listener_seats_a_phone` | A client with 15 addresses makes room. One with 16, or with the phone's own, does not |
| `a_restore_finds_a_payout_that_is` | It is found 1,000 channels away, and not 1,200 |
| `the_tiny_holds_of_an_older_release` | The split of 400 holds of 10 pays 15,914, where the mempool asks 17,377 |
| `a_backlog_of_120_is_paid`, `a_payer_on_a_narrow_link_hears` | In 30 s at 8 kbit/s, the simulator carries 28 of 120 payments, or 328 of 500 outcomes. Real sockets are slower |
| `do_not_share_an_id_in_the_events` | Two payments end under one id. That takes only a silent relay and an id that is used again, where the row had a relay list old payments |
| `finds_only_a_stopgap` | A second restore names no silent relay |
| `the_loss_of_its_last_write_alone` | The order counts as a repeat |

**Still with none.**

| Bug | Why |
| --- | --- |
| A link to the chain that a firewall forgets | The client's 20 s are on the real clock |
| Outcomes after 60 days | It takes 2.6 million blocks |
| Long writes in a large store; waits in a storm; slow handshakes | Each is a timing under load |
| The wait of 47 s after a reorg | Its cause is not proven |
| In data of 0.4.0: a void channel's secret against the next channel, a hash in two locks, a refused update | Today's code cannot make that data |
| A payee's seat in mid-claim; a tower's line for direct phones; the checkers' two blind spots | Not tried |
