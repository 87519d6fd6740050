# A dial is never replaced

A first payment took 34.7 s at a round trip of 2 s. Each wake guessed 500 ms, gave its dial up after 2.6 s, and the next hello
displaced the session that the first was about to begin.

| option | verdict |
| --- | --- |
| Remember the round trip, and keep the timer | Not enough: a phone that was last on a fast link still gives up |
| Dial again, and keep both | The later hello displaces the earlier at the relay, whichever answers first |
| Leave the dial to the transport, which repeats the same hello | Chosen. The timer now only counts silences, for seeking a directory |

The round trip is stored all the same, for the transport's resends and for waits on towers. In the simulator a wake now takes
the same number of round trips from 1 to 5 s.

A link that is up is still given up after an unanswered ping, with 3 s more where it may be narrow. Dialling beside it would gain
nothing, for the same reason. So a link whose round trip jumps in mid-session is dialled again.

Two other timers assumed a fast link. A place was asked for again after 2 s. And a wallet that woke on a revealed short claim
closed after 10 s of coverage, 6 of which went on the dial: 5 of 400 slow seeds closed so. The dial no longer counts on a slow
link. A relay can feign one, which delays that close by 6 s at most. [329](329-the-stall-rule-comes-back.md) undid this.

The simulator's checks changed for slow links only: from 1 s, the 30 s start again at *saved*, as the promise does, and a payee
has six round trips, if that is over 10 s, before it counts as having vanished.
