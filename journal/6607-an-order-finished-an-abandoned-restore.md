# An order finished an abandoned restore

An independent test of restores saw it in a random story. A restore reached nobody and was abandoned, and the words were restored elsewhere. A refused `withdraw` on the first file then finished its restore, and turned the phone in use read-only.

Until a restore has its generation, an order is now refused, and names what finishing would do. `restore` and `sync` still finish it, as documented: only clocks could tell which restore was asked for first.

Test: `an_order_does_not_finish_a_restore_that_was_abandoned_before_another`.
