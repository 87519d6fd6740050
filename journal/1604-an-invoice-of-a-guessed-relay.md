# A restore that was cut short showed an invoice that was refunded at once

Found by a tester of the wallet's fixes (fixes2-2), on real processes, 3 times in 3.

**Cause.** With its own relay down, a restore turns to any that has answered. That one knows the phone only once it has a channel there.

**Fix.** A restored wallet that knows of no channel shows an invoice only if its relay has named one of its indexes. Printed invoices work as before.

**Test.** `a_relay_that_it_has_only_guessed`, which failed before.

**Cost.** Such a phone has no invoice while it is offline. Nor has one whose words never had a channel, until a `deposit`.
