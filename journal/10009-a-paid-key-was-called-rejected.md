# A key that was paid was called rejected

**Found by** an independent test of the clients.

**How it showed.** A firm's machine lost its network with a bill and a payroll queued. The firm restored on a spare and repeated the calls, as the guide says, and they were delivered. When the first machine came back, it posted `rejected` for the same keys. The guide then says to pay under a new key. A restore in place did the same, with the hash of the payment that was delivered.

**Cause.** A stranded order was judged by its hash, which no copy had sent. But its user knows it by its id, and the other copy is told to use that id again.

**Fix.** An order whose id another copy has used, or may yet use, ends as `elsewhere`. That is every order of a superseded file. `rejected` stays for a file that is restored in place and has read a whole diary without that id.

**Tests.** `a_superseded_file_does_not_call_an_order_rejected_that_its_successor_has_repeated`, and the one for a restore in place beside it.
`a_restore_knows_an_id_that_has_ended_while_its_file_was_read_only` waited for `rejected` on a superseded file, and now waits for `elsewhere`. What it then asserts is unchanged.
