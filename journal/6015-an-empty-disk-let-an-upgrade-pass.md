# An empty disk let an upgrade pass

**Found by** an independent test of journal 6450 (c3-replicas-1). An empty and a stale disk outvoted the one that held a payment, whose cutoff then moved.

**Fix.** A store with no log has no vote. **Test.** `an_upgrade_is_not_refused_for_a_payment_that_only_a_stale_disk_holds`.
