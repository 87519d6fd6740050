# A late page met a letter

Found by the simulator, in seed 734010254, as a broken invariant. A restored payee had a letter, and then read a page on which that payment was pending in an earlier channel.
A letter waited for an earlier claim's end only if it came second. So this one could be claimed, which would overwrite the open record. No money was lost in the run.

Before it answers any claim, the wallet now sets aside each letter whose payment is open. Test: `a_letter_waits_if_a_late_page_has_its_payment_as_pending`.
