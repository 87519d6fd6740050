# A close was listed twice

An independent test of restores (check-restore-3) ran `restore --history` with no towers. The backup's line did not name its channel, so the relay's backup had the close booked again. The books now keep the channels of their last 64 closes and splices, and a backup carries those. A backup that 0.7.0 made has none. The test is `a_history_that_is_restored_with_no_towers_lists_a_close_once`.
