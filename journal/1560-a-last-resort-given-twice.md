# A repeated `close --unchecked` closed the next channel too

Found by a tester of the clients, on real processes, 8 times in 8.

`close --unchecked` was killed, a `sync` opened the next channel, and the repeat closed that one and exited with 0.

**Cause.** Only a plain `close` looked for an unreported one, and a copy cannot note an order before it is taken over.

**Fix.** The last resort is refused for a channel that a plain `close` can close, in the commands and in apps. Answering the repeat with a success was the first idea. That would also have
answered a new order with it, as nothing tells the two apart.

**Cost.** A program that gave `--unchecked` for a sound channel must leave it out. The repeat exits with 1, and says that it closed nothing.

**Test.** `the_repeat_of_an_unchecked_close_leaves_the_next_channel_open`, which failed before.
