# A restore awaited a removed relay

An independent test of the operator's tools retired a lost phone's relay by force and removed it. The restored wallet then refused every order for good (t3-operator-2).

**Cause.** Only a relay's backup ended the doubt about a channel that the diary had open.

**Fix.** For a relay that is out of service, the chain stands in: each of its channels has closed in the diary's last state, and the lost phone has not spent the payout.
After a later state or an exit nothing shows what was paid, so that doubt lasts.

**Tests.** `doubts::removed`.
