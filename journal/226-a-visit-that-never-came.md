# A visit that never came

Seed 59142407: a relay kept a closed channel. The phone had moved, and showed a payment of the old channel while at its new relay.
It owed the old one a visit, but made those only after 2 s of idle coverage, and `sync` ends before that. The relay would
have kept the channel and its news for 60 days.

| option | why not, or why |
| --- | --- |
| Visit first at each wake, as for news | Delays payments for something that nobody waits for. |
| Visit as soon as the session is idle, and let a sync wait for one try | Chosen. A dead relay slows at most 32 syncs. |
