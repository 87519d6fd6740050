# A test's wait ended before the relay's answer

Found by a run of the suite with 32 threads on two cores. `a_channel_of_a_release_at_an_abandoned_relay_is_told_to_close_unchecked_and_can` failed once, as the advice was missing.

**Cause.** The test raced. A `sync` gives the advice when its relay answers, and the test gave it 2 s. With the relay paused, either `sync` lacks
the advice, and truly says that no answer came. `close` gives it anyway.

**Fix.** Each command is given again until it shows the relay's answer, and that same run must have the advice. Every run must fail,
and none may say "its phones move away". It passes with the relay paused for 5 s at each command.

**What failed.** The first try kept the 2 s. With 12 copies on two busy cores, all 12 heard no answer in 90 s of tries. The wait now doubles, and all 12 pass.

**Cost.** None, if the relay answers within 2 s.
