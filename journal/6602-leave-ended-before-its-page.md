# A leave ended before its page

An independent test of restores found it (t3-record-2). A command waited for its last page only if it had a session, and a leave has just ended that. A restore then dated the whole balance by its own day.

If the chain has answered and no relay has, the command now gives its pages to towers directly, for up to 4 s.

Test: `a_leave_that_has_succeeded_is_restored_with_its_date`. It passes without the fix too, so only the case of the find shows the change.
