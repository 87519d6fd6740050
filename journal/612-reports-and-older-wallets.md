# A report no longer hides an abandoned relay's other answers

Bug: caused by the fix of relay-2 8 (journal 474)

**How it showed.** A wallet of 0.4.0 asked an abandoned relay about two payments. One was in no record, and the other's refund was then never shown.

**Cause.** `ReportedUnclaimed` is new, the protocol's version is not, and a frame with an unknown message is dropped whole.

**Fix.** Outcomes and verdicts go in a frame of their own, before the reports.

**Test.** `an_older_wallet_hears_its_outcomes_beside_a_report`. It makes each frame with a report unreadable, and does not run the old wallet.

**Left.** Such a wallet still says that the relay broke the protocol, and shows the reported payment as *elsewhere*. Its money is back.
