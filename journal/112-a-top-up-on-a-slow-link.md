# A top-up on a slow link

A payee with a round trip of 1,076 ms was paid after 30.05 s, while servers failed. By count, a top-up took 13 round trips and
two blocks, and 16 if some payments fitted the old room, as those were claimed first.

Simulated wake-to-paid at a round trip of 2 s, over eight moments of a block, in seconds:

| | no room | room for half |
| --- | --- | --- |
| Before | 27.0 to 30.0 | 33.0 to 36.0 |
| All three changes | 23.0 to 25.9 | 23.0 to 25.9 |
| Without the first: the session goes on in the new channel, and releases stand | 27.0 to 29.9 | 27.0 to 29.9 |
| Without the second: on a slow link the splice goes first | 23.0 to 25.9 | 29.0 to 31.9 |
| Without the third: the phone reads the chain at once when its relay says that the splice is final | 23.0 to 26.0 | 23.0 to 26.0 |

The third does next to nothing here. It is kept for fast links, where the pause between readings is a second of a wait of
four; that was not measured apart.

The splice goes first only from a round trip of 700 ms, and once in a session. On a fast link it would make payments that fit wait
two blocks for nothing, and done every time it would starve a payee whose letters keep coming.

Not done: an invitation in the greeting saves one more round trip, but lets letters that do not open cost the relay a splice.
Using the new channel before it is final would save the blocks, and break R12.
