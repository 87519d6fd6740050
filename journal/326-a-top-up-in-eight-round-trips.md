# A top-up in eight round trips

It took eleven and two blocks in the simulator, and more in fact: the real chain client needed two round trips to connect and three
for each look, and its 5 s to connect ran out at 3 s. Neither the simulator nor the lab modelled that.

| change | saves |
| --- | --- |
| The chain's requests, and its greeting, go in one flight | 2 for each look, 1 to connect |
| The phone connects to the chain when it commits, and times one look for when the funding must be final | up to 1 |
| The greeting carries the invitation. The phone declines it on a fast link if something fits | 1 |
| The relay switches once towers have the upload, so the first draft travels with their answers | 1 |
| The height outlasts the switch | 1 |

Real sockets: 18.5 s at 2 s, and 25.4 s at 3 s. R12 is unchanged: the phone signs nothing in the new channel before it has seen
the splice final and counted its towers' answers.

Not built: a request that the phone guesses, which can cross a proposal; and carrying the old channel's penalty record with the
claim, which changes R12.

What went wrong: an invitation right after the switch was lost, as the phone switched only at the end of its turn. A look with no
outputs sent an empty list, which the chain refuses. And once locks were taken in advance, a letter that was never released
could start a top-up and hold the phone's own payments up.
