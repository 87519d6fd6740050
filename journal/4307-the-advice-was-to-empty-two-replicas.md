# The advice was to empty two replicas

- **Found.** By an independent test of the dashboard (DASH-1). With two replicas down, following the page left the relay dead.
- **Cause.** Advice went by the kind of fault alone.
- **Fix.** A node whose relay or group has no quorum is a fault of its own, whose advice is to start it with its disk. Every advice to empty a disk names its condition, and that for hosts and sites is withheld while anything lacks a quorum.
- **Test.** `with_two_replicas_down_no_advice_is_to_empty_them`.
