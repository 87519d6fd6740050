# Changed tests, read by someone else

Each was changed by the author of the code that it tests. The question: is it as strict as before, apart from what was wrong?

| change | verdict |
| --- | --- |
| f1d8bd2, an early refund after a reorg | As strict. The close must still be on chain at the end. |
| 152fc5e and 01486b5, closes of lost phones | Stricter: three blanket excuses went, and the new ones need a request on the wire or two channels at one relay. |
| 1eab656, a spread fleet | As strict. The line that it looks for is printed only for two processes or more. |
| adbaf32, a tower's uploads | The same assertions |
| 76e1f20, a bystander's blocks | Stricter |
| The fee bound for claim records | Unchanged for the three old cases, and the same for each lock in the new one |
| bdd5c4e, the fee bound for breaches | As strict: 86 is the new output at the prepaid rate, and only states that have it get the allowance. |
| The lab's audit and scenarios | Stricter. One more election is allowed, for one more fault. |
| 28fefdb, encrypted wallets | As strict. The damaged byte is found by its row's name, as its value can no longer be read. |
| 5644011, a penalty window of 30 for 20 | Its assertions are stricter, and the closes at 20 are in the manual. But it passed only at lower loads than it failed at, and these two tests no longer meet a short window. |
| fc3acc5, elections under large batches | As strict for the replica's logic. Nothing now checks that the real driver causes no election on such a batch. |
| b444865, a moving phone's refusal | **Too loose:** it did not read the refusal, so any failure of a phone in mid-move passed. 5644011 demands the refusal. |
| 2ae6cbf, a cheat at a lying relay | **Too loose:** it skipped all that phone's *received* events, at any time and relay, and the manual had no such limit. It is now one showing in the forfeited channel, and listed. |
| 35ba2f1, two copies | **Wider than the manual:** a forfeit was allowed whether or not the closing copy could reach its relay. The manual now says so. |
| The simulator's check of money | **Too loose:** any fee of a spend of the phone's own coins counted as fair. e938ae9 bounds it. |

The checker's own corrections have had no second reader: I to L in [182](182-checked-runs.md).
