# Lasting keys for lines and events

**Problem.** Balances were right after a restore, and histories were not (L8, N10, S2). Some lines and all events had no name on which two copies of a wallet agree.

**Deposits and leaves.** They were joined by amount and second, and entry 6603 found that the amount alone depends on the order of the sources. A transfer now has the output that it is about.
Each coin gets a line, as two phones can find the same coins in different looks. Where a sum fits more than one choice of coins, the line names none, as a wrong name would join two deposits.
A leave of 0.8.0 has no output, so it must be equal and dated after the signing.

**A leave with no page.** Making it wait for towers would strand money. The diary names the plain coins, and a restore rebuilds a leave from each spend of them, and compares the txid.
The first version also wrote an empty list when the coins had gone. That entry rode on a payment's page, and `every_page_of_single_payments_has_one_size` failed. A stale list does no harm, so none is written.
A leave that keeps money back for a debt, or that spends a coin with no page, is still brought forward.

**Tickets.** The diary has each accepted ticket and its end. Notes are left out, as the restored wallet could not claim them. Only a restored wallet writes its declines: no other can have an earlier file that knows more tickets.

**Events.** A restore no longer tells of an open payment that the diary has. A phone can still be lost between an event and its page, so each event has an id: a keyed digest of its status, its payment's hash,
and how many lines of that payment have had the status. Without that count a till would drop the *pending* that follows an *interrupted*. An event that no restore repeats is named by its number and time.
`a_letter_waits_if_a_late_page_has_its_payment_as_pending` waited for the repeated event, and now waits for the end of that claim.

**A retired relay** counted an outcome as shown once it had taken the hold on chain. A restored payer does not know that hold, so the relay now keeps the outcome until it is acknowledged, or for 60 days.
`a_retired_relay_keeps_nothing_of_a_sleeper_with_an_outcome` asserted the shortcut. `a_retired_relay_keeps_nothing_of_a_payer_that_has_woken_for_its_outcome` guards that the relay still empties.

**A false *reversed* line after a breach** was still listed, though entry 7302 had fixed that symptom. Four more stories, in which towers take the penalty while the purse sleeps, do not show it, so its row is gone.

**A page of history** (U1) sorted every row, as SQLite chose the index of times. Only a period with under 1,000 payments uses that index now. One line read 1,490 kB at 7,000 lines, and reads 85 kB.
