# A splice with a void coin

Found by a tester of the core.

**How it showed.** A relay funded one top-up with the change of another. A reorg of one block undid the first, and its phone's commitment then beat it. The second channel showed as open, and could neither pay nor be paid, for 800 blocks.

**Cause.** No input of the second splice was ever spent, and both sides waited for that. The relay knew that it was void, and only freed its coins. The wallet's own way out failed too: [1141](1141-waits-that-began-anew.md).

**Fix.** The coin could return, so only a spend ends such a splice. The relay spends another of its own coins in it, and the channel goes on. With none, it closes the old channel at once. It works that out from its records, so a new leader does too.

**Tests.** `a_splice_whose_coin_a_reorg_has_voided`, two. The simulator's check of closes knew this cause only for a phone. It now takes it from a relay too, if the coin was undone and is not back by the close.

**Rejected.**
- Funding only with final coins halves the top-ups that a coin can make, and a deeper reorg does the same harm.
- A wallet that drops the splice and signs another: a cheat can make its coin appear after the wallet has forgotten the first.
- A relay that closes over any splice that is 100 blocks late would close on phones that slept before their signature arrived.

**Cost.** A close, or 700 of the relay's. Payments in that phone's outbox are rejected with the close.

**Not this.** The wait of 47 s in [551](551-promise-check-runs.md) is still not traced.
