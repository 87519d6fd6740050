# One policy for a phone's dials

**The problem.** Each errand had its own count of quick tries and its own pause. The relay's link and questions had jitter, each by its own formula, and the dearest dials had none: records, pages, reads of the diary, backups and the directory.

**Now** `retries.rs` has one rule for all seven. An errand has a budget of failures, which an answer restores. Then its pause doubles up to a bound, and each phone takes its own share of that, from half to all. Only a claim's deadline cuts it short.
A share of at most all means that no try of R19 comes later than before. A phone that stays in a long outage tries a third more often. The relay's bounds grew by half, so that its mean stays.
With no session, pages go directly after 4 to 8 s, where all phones did after 4. And towers' answer to a greeting's question ends a record's pause, which a merchant [sat out](9522-hellos-that-a-start-dropped.md) for up to 8 s.

**Not built:** one bucket for all errands, that holds dials back. A relay can make dials fail, and could so spend the budget that a record needs, or have a group taken for silent that was never dialled (R14).
The chain's questions, visits to earlier relays and records after a close keep their own pauses.

## What a dial to a relay with no leader sends

After the relief in `packet_budget.py`'s squeeze, 10,000 phones kept the network full for 20 s. A capture showed 4,700 packets of TCP a second, and then 3,400 of tokens and their receipts.

- A dial asked each replica twice by TCP, the second time for a detour. It now decides that when the connection stands, and a sparing dial asks at once. That is three connections for six.
- A follower gave no receipt to a dial that was over 1.5 s old, so those of the squeeze kept their TCP. It now gives one for each hello that is new to it.
- An idle phone that has had a receipt leaves its tokens 5 to 25 s later.

Leaving out all TCP of phones that trust datagrams gained next to nothing. Most of it came from first wakes, which in the lab never trust them.

| the backlog after the relief, s | |
| --- | --- |
| Before, and with only the other changes | 61; 63. Both fail |
| With these three | 54; 54 |
| The chain's outage, with these | 32 |
| On later code, whose calm load and so whose budget are a tenth lower | 64; 67. Both fail |
| The same with the two changes below | 61, which fails |

- A leader that is elected in a jam tells only its first 256 tokens, which has the other relays. The rest are dialling anyway, and its news was 1,000 packets a second.
- An eager dial gives up a connection to a later replica after 3.9 s, and then pauses like a sparing one. Those that were begun in the squeeze had all connected as it ended. This has no test of its own.

**So the squeeze has no margin, and failed in the last runs,** which came before [the lab remembered its set-up](11401-the-lab-forgot-its-set-up.md). It passes at 54 s or less. Its budget is 1.5 times the calm load, so each packet that a payment saves makes it tighter, while what 10,000 phones send to find a leader stays the same.
Both leaders stand down within 1.5 s of its start. They are elected again about 8 s after the relief, and the phones' return fills the network for 10 s more. Each such second costs about two at the end.
A leader that stayed through the squeeze, and answered no new hello meanwhile, would spare most of that. Fewer hellos from idle phones would too, but one that has lost its only hello then misses its 30 s.
