# Mining ahead without breaking the chain assumption

## Problem

A payment that cannot be delivered is refunded 43,170 blocks later, and a close pays out after 1,800. The drain
must skip that time. But a relay that finds 40,000 new blocks at once records a refund after the expiry, and a
thief whose window passes in a millisecond beats any tower. Both would be violations that the lab had made.

## Options

| option | verdict |
| --- | --- |
| One short block time for the whole drain | At 10 ms a refund still takes seven minutes, and nodes get 20 ms to answer a transaction. |
| One jump to the last deadline | Breaks `decided` and the penalty window, as above. |
| Stop at every height that matters, and wake all phones at each | Safe, but a mass breach has hundreds of such heights and thousands of phones. |
| Stop for nodes, and wake phones only after a run of stops | Chosen. No deadline falls on a phone, so it may always come late. |

Strides double from one block after any transaction of a close, so a node that answers late still has most of
its window. Between a cutoff and its expiry blocks come one at a time.

A relay cannot be asked how far it has read. The drain therefore ends each long jump just past the first cutoff
and waits there, up to 15 s, for the refunds to show. Each step also pauses for twice what the lab's own follower
needed, which grows with the machine's load.

## Figures

One run each unless it says otherwise, on a loaded machine.

| script | whole run | of which scripted |
| --- | --- | --- |
| One payment with no room at its payee, refunded at 43,171 | 14 s | 0.3 s |
| Four closes, a cheat, a breach, a reorg and a flood; mined to 45,005 | 29 s | 3 s |
| A breach of 30 channels with 37 payments left held | 62 s | 15 s |
| A breach of about 2,785 channels (two runs) | 45 s, 46 s | 10 s |

The first two runs of that last script (89 s and 48 s) ended with four phones stuck and a clean audit. I guessed
at a hold whose settlement was cut short, and was wrong. Once the drain described a stuck phone, it showed payees
with a closed channel and a pending payment: the wallet called itself synced before the relay had answered its
question, so each wake ended too soon. A wake now also waits for pending money.

## Set-up

A phone that pays at a negative `t` would also collect what is held for it, and the run would start with fewer
held payments than its script says. The fleet therefore drops letters during the set-up. The relay announces them
again at the phone's next connection.
