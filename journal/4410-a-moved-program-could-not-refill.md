# A moved program could not refill

**Found** by an independent test of deadlines (WAIT-7). A damaged replica aborted with "cannot start again".

**Cause.** It ran its first argument, and that file had been renamed.

**Fix.** It runs `/proc/self/exe`, with the same arguments. `top` then lists the process as `exe`.

**Test.** `a_damaged_replica_starts_again_though_its_program_has_moved`.
