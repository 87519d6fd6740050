# A refused unchecked close took the wallet over

Found by a tester of the clients (clients4-6).

**How it showed.** On a copy from mid-close, `close_channel_unchecked` failed with "no open channel". The next sync superseded the true phone, and an old `leave` sent its balance away.

**Cause.** `close_unchecked` took over for any channel, and only then saw that this one had ended. The error left the takeover in memory.

**Fix.** It takes over only if that leaves a channel to publish.

**The kind.** The other calls of `Phone` were read. `pay`, `withdraw`, `leave`, `open_channel`, `close_channel`, `hand_over`, `inherit` and `take_directory` make every check before their first change to the wallet,
and after a failed write nothing more is stored. `sync` and `find_deposits` keep the steps that they have stored, which the bindings' errors now say.

**Test.** `a_refused_unchecked_close_leaves_a_copy_as_it_was`.

**Costs.** None.
