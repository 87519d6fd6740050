# A sleeper whose relays were replaced

Found by the tester of the operator's tools (operator 1 and 4, and four leads).

**How it showed.** A phone slept while every relay that it knew was replaced, and then failed every sync for good. So did `new` and `restore` with an old
directory. If the old machines dropped packets, it was enough that its own relay was gone.

**Cause.** Only a phone with no channel looked for a directory: at one random relay in each coverage, after up to 8 s. One with a channel read the chain
after 20 s, and a command gave up at 3 s. No wake stored anything of that.

**Fix.** `seeking.rs` replaces that visit. After 2 s of silence the phone calls towers and other relays in turn, beside its own dial, each with a key of
its own. If its relay is listed as winding down, it reads the chain. A silent wake sets `waited_ms` to 1, and the next asks at once. A command waits for
the first round, and for the move. A repeated `restore` or `new` takes its `--directory`.

**Found on the way.** Each of these also stranded a phone with short wakes:
- An earlier relay that was off came first in every wake, for 8 s. After a silent wake, a coin's toss now decides which comes first.
- The close at an abandoned relay waited 3 s in each wake for a word that such a relay never gives.

A visit that is only owed to a relay that has ended now stops at the first silence.

**Tests.** In `departures`: `a_sleeper_…` (three) and `a_restore_with_an_old_directory_…`. In `dead_relays`: `one_command_is_enough_…` and `a_repeated_restore_…`.
`a_payee_that_reaches_no_tower_does_not_leave_…` looked for an open connection, which a call no longer leaves. It now looks for the dial, which comes earlier.

**Rejected.** Asking in every wake, or several at once: on a narrow link that takes the time of a payment. Closing by itself at a retired relay that is silent:
it may only be restarting, and its own close has no window. An operator abandons one that is dead.

**Cost.** In an outage, each phone that is awake makes one handshake with a tower, and with no channel one with a relay: after 2 s, and then every 10 to 80 s.
A dial that takes 0.2 to 0.8 s longer than usual, or over 0.8 s, costs two writes. No format changes.

**Left.** A phone that knows no running tower or relay needs `restore --directory`. For up to 32 syncs after a move, each waits 2.6 s for old machines that drop packets,
and 8 s while a payment awaits their word.
