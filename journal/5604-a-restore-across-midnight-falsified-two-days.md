# A restore across midnight falsified two days

An independent check of clients' records (t2-record-7) finished a restore after midnight. One day showed the whole balance going out, and the next showed it coming in. A restoring wallet holds nothing yet, and the statement kept each worth that `brought_forward` had had on the way.

That line is only what no other explains, so it now has no revisions. Each restore has a line of its own, so a later one changes no earlier day, and two that cancel out both go. The test is `a_restore_across_midnight_leaves_no_trace_in_either_day`. The day on which a restore began is final only once the restore has read all.
