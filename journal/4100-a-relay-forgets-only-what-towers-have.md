# A relay forgets only what towers have

**Problem.** A relay keeps each offer's sealed id until the phone acknowledges the outcome. The wallet acknowledged early in four cases, and a restore threw the labels away. So ids were paid twice.

**Rule.** `OutcomeStored` and `VerdictStored` leave in one place (`LastWords`), once the first cut of pages after them is stored with no hole before it. A cut seals all that is unwritten, so new payments cannot starve old ends. No entry is dropped. A restore keeps every saved payment's label.

**Tried.**
- A page before each offer was rejected unbuilt: it adds a round trip, and lets a full quota stop payments.
- Every splice waited for all earlier pages. A top-up at a round trip of 3 s then took 28.7 s, over its eight round trips. Now only a withdrawal's splice waits for all.
- Keeping every label counted a hold twice under a backup with an old state. A label is now kept only if it was offered before that state.
- Holding a repayment back for its page, as a proof of *received*, was not built. It needs every group to answer, and fails across a splice. A receipt does neither (4106).

**Cost.** While pages are refused, relays keep ended payments, and the wallet's account grows. A relay rejects a payer's offers at 16,384 records. It repeats 16 old deliveries in a greeting, and the rest in portions. A visit whose page is late is made twice.

**Tests.** `flows/last_words`. `losses` and `liveness` take `SEEDS=100..200`.
