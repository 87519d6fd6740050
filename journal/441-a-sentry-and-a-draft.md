# A sentry voids no draft

Bug: relay-1 13

A replica that had lost its quorum, and was left to punish breaches, panicked at a draft's deadline. A peer had settled its own lock for the
draft's second payment, so that letter was resting, and a sentry loads no resting letter. `void_overdue_draft` looked at the first and edited all.

A sentry now voids nothing. It could give no lock back anyway, and the next leader voids the draft. It costs nothing.

Test: `a_sentry_does_not_panic_at_the_deadline_of_a_draft`.
