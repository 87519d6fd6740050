# Three faults of a restore with no diary

All come from the project's own notes, and need a phone that was lost before its first sync with 0.7.0.

| Bug | What happened | Fix | Test |
| --- | --- | --- | --- |
| K118 | Its relay had been removed, so nobody told the restore of a channel. It opened none, and payments to it waited for a `deposit`. | A coin at a channel's key proves that there was one, so the wallet opens the next. | `a_wallet_with_no_diary_that_is_restored_after_its_relay_has_gone_is_paid` |
| K112 | A relay named too low a channel index, and the wallet looked only 32 keys further for its payout. | **Undone, and still open.** Each look went 1,024 keys further. An independent test showed that a wallet which 0.6.2 had once restored could then never deposit at 8 kbit/s. One look in stored pages is untried. | `a_wallet_with_no_diary_finds_a_payout_whose_index_its_relay_has_understated` |
| K113 | `leave` exited with 0, though a retired relay that was down might have the channel. | It exits with 1 unless the diary rules that out, until the wallet has asked that relay in 64 wakes. | `a_restore_names_a_retired_relay_that_is_down_and_keeps_its_wallet` |
