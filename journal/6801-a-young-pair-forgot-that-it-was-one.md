# A young pair forgot that it was one

- **Found.** By an independent test of the core (t2-core-2). A pair saved a payment, restarted at once, and waited for the third.
- **Cause.** A store says that a mark has committed only once it has applied it, and that write was lazy and not synced. The model had assumed that it was durable.
- **Fix.** A mark as away commits alone, and an empty entry then tells the partner. Each syncs the applied mark at once. So both stores know of the pair before anything after the mark is confirmed. No rule of recovery, format or message changes.
- **Tests.** Both `a_young_pair_that_restarts_*`. Of 30 seeds, 29 failed before. With the sync and a pause behind the mark 2 did, and with a pause before it too, 1.
- **A wrong first draft.** It let proposals pass just after the mark, so the empty entry could split a batch. Fresh seeds found that, and `a_pair_that_forms_under_load_splits_no_batch` guards it.
- **Cost.** Proposals wait for up to two more commits, once for each mark. Two that stop before their first commit as a pair still [wait](6800-two-live-replicas-that-must-wait.md).
