# An upgrade brought no doubts, and an old estate no deposits

A wallet that 0.7.0 had restored with a purse, or beside a silent relay, took every unknown id for free after its upgrade (a known issue).
An heir of 0.7.0 sent a held-back deposit to the leave's address (check-handover-3, from an independent test of handovers).

**Cause.** The newer fields got their defaults, which say that nothing is wrong.

**Fix.** The upgrade awaits each silent relay that the wallet has used, and `phone/older.rs` reads the suspect notes from the history, for a file and an estate alike.
An old estate's leave holds back every new coin that its first look finds.

**Tests.** `phone/older/tests.rs`.
