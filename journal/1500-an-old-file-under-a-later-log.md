# An old file under a later log passed its mark

Found by a tester of the clients (clients4-5).

**How it showed.** A `sync` was killed, and an older backup was copied over the wallet, beside its `-wal`. The wallet stayed writable: an id was paid twice, or a close left a hold of 400,401 behind.

**Cause.** SQLite replays a log over any file. This one had the account's pages, and so the mark, and not the payments'.

**Fix.** A file that has never been restored is a copy if both hold:

- A number after its last payment's has no line.
- Its lines do not add up to the sum in its books, or its own channel has a hold that is no payment's.

**Rejected.** The gap alone: a handover or a void correction leaves one. The balance against the history: releases count the balance differently.
Either in a restored wallet: a restore drops and renumbers payments, and earlier releases could book one twice. A digest of the tables in the mark is the whole fix, and a change of format.

**Tests.** `an_old_file_under_a_later_log_is_a_copy`, `a_gap_in_the_history_makes_a_copy_only_if`.

**Still open.** A wallet that has been restored (`has_lost_its_latest_payment_is_a_copy`), and a file that lacks only earlier lines, or only their later steps, or only payments to it that are pending.
Such a copy's history does not add up. If it is closed unchecked in mid-splice, it is a copy again at its next opening, until it is restored.

**Costs.** One small query at each opening and each `balance`. With such a gap, as on a new phone until its first payment, they read the whole history. That was not timed.

## What its tester found

- **A backup with an open payment passes,** 6 times in 6, as on 0.6.1. No number lacks a line, so nothing is added up. A delivered payment then shows as *refunded*, or is taken off twice.
  Adding up every file that has an open payment would catch it. That was rejected, not tried: it reads a shop's whole history at each call, and one line that any release once booked twice would make a sound wallet a copy.
  **Test,** expected to fail: `whose_open_payment_has_ended_since`.
- **The cost, timed once.** With 6,250 payments on a new phone, `balance` takes 16 ms of CPU where it took 0.1, and listing all pages of 50 takes 2.2 s where it took 0.1. That ends with its first payment.
- No sound wallet was taken for a copy, in about 5,000 looks and 850 handovers.
