# A letter that came before its denial

Bug: what [1002](1002-a-denied-claim-is-not-made-again.md) missed, found by a review

**How it showed.** A relay offered a paid claim's letter again, and only then denied the claim. The payee claimed it a second time, that lock timed out, and a paid payment was shown as *lapsed*.

**Cause.** A letter was checked for a repeat only as it came. One whose payment was still pending waited in the inbox, and was opened unchecked when that ended.

**Fix.** It is checked again before it is opened.

**Test.** `offered_again_and_then_denied`.

**Cost.** Two look-ups for each such letter.
