# A leave from plain coins had no line

A known issue. If the phone was lost before the payout confirmed, the restored history had only a negative sum brought forward.

**Cause.** Such a leave has no line until it is paid, so the diary knew nothing of it.

**Fix.** As the wallet signs the payout, it tells the diary the line and the output, in the new entry `Leaving`. The broadcast does not wait for that page. A restore enters the line if the chain has the output, and the history has no equal line.

**Tests.** `a_leave_from_plain_coins_whose_phone_is_lost_has_its_line`, `a_leave_from_plain_coins_has_one_line_however_it_is_restored`.
