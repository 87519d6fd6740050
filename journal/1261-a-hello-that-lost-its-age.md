# A hello that lost its age

A lead of a tester of the fixes, proved by a test.

**How it showed.** An overloaded relay never greeted a payee while more urgent ones kept coming.

**Cause.** What has waited 8 s is next, but a hello is sent away after 3 s, and the next dial began anew. [1060](1060-closes-in-an-overload.md) made such lines longer.

**Fix.** A phone that dials again within 15 s keeps its order and its age. A payee's hello that has waited 8 s in all gets every fourth start. With every start,
a long overload would do nothing but greet.

**Tests.** `is_not_kept_out_for_ever`, `overdue_hellos_leave_most_starts`.

**Cost.** In such an overload, up to a quarter of the starts go to less urgent payees. A phone with no mail still comes last, and a new leader knows no ages.

**On real processes.** The relay was stopped for 90 of each 100 ms under 10,135 payments, in a debug build, once before and once after. Neither closed a channel.
Missed payments fell from 8 to 0. The longest wake that was paid rose from 7 to 26 s, and the median from 1.1 to 2.5 s.

**Open.** If every turn takes 50 ms, only about two sessions start in 3 s, by reading. Both runs delivered under 20 a second, and how much of that is the hold was not traced.
