# "Delivered" for a hash with no record

A review of the design found it, as the common cause of journals 475 and 610.

**How it showed.** A peer that sent `Claimed` for a refunded payment whose record had gone, or for any made-up preimage, was told `Delivered`. Its payee then showed *received*.

**Cause.** A delivered payment's record goes without waiting for the peer to take the verdict, so the relay took absence as delivery.

**Fix.** With no record, the relay reads the archive of receipts that support uses. It remembers the deliveries whose receipts its replica has yet to apply. Only a receipt that says delivered gives `Delivered`.
Anything else gives `AwaitToken`, which every release takes as "stop asking, and show nothing". So no message or format changes.
Keeping each record until the peer has taken the verdict would cost a message and a write for every payment.

**Cost.** A map entry for each delivery. A claim that comes after its receipt has gone (90 days, or 33 million receipts), or whose payment ended before the relay had an archive, gets no verdict. Its payee keeps the money, and does not show it as received.

**Tests.** `crates/sim/tests/cheats/trunks/verdicts.rs`. In `it_lapses_though_an_older_release_lost_the_lock` the payment is no longer received, but is still not handed back.
