# A wait for a move that never came

Found by the tester of the wallet's fixes (sixth 2), on real processes. It came with 1120.

**How it showed.** Every `sync` of a wallet that had left took all of `--wait`, if its relay was draining and down.

**Cause.** The command waited for a move, but such a wallet moves only from a relay that has ended.

**Fix.** The wait and the move ask the same question, `is_sought_at_ended_relay`. It costs nothing.

**Test.** `does_not_wait_to_move_from_a_draining_relay`.

**Not changed.** With the relay down and the towers silent, a command takes about 16 s, as it waits for the first round of calls. That is what 1120 meant, and the manual now says so.
