# Late rungs beside the towers' coins

**Problem.** Above a record's own fee, only a tower's coin on a keyless anchor gets it into a block. A relay can use those coins up with shams. Where pins stand, or the chain forgets, it can also pin or cycle the anchor.

Two designs were run against the towers as they were:

- **Pure.** No anchors and no coins. A rung that pays a quarter of the output is valid in the last third of the window.
- **Added (chosen).** Anchors and coins stay. A rung with no anchor pays 360 times the usual fee, or half the output if that is less. It is valid in the last 1/32 of the window, and towers send it only once their coins have failed.

The table gives what the phone pays for a penalty of a vault of 1,060,774; a claim of one payment of 200,000; and a claim of 100 payments of 10,000.
It ran on the towers' test rig: three towers, windows of 150 blocks, and a ledger that forgets. The variants were constants changed in a scratch build. *Drained* towers have no coin.

| Towers, or cheat | Flood, and share of the window | Before | Pure | Added |
| --- | --- | --- | --- | --- |
| Funded | 20, all | 8,700; 0; 0 | 8,700; 0; 250,000 | As before |
| Funded | 100, 80% or all | 8,700; 0; 0 | 274,193; 50,000; 250,000 | As before |
| Funded | 1,000, all | 8,700; 0; 0 | 274,193; lost; lost | As before |
| Drained | 20, all | 8,700; 0; lost | 8,700; 0; 250,000 | 8,700; 0; 500,000 |
| Drained | 100, 80% | 8,700; 0; 0 | 274,193; 50,000; 250,000 | As before |
| Drained | 100, 99% | 8,700; 0; 0 | The same | **57,600; 72,240; 500,000** |
| Drained | 100, all | All lost | The same | 57,600; 72,240; 500,000 |
| Drained | 300, all | All lost | 274,193; 50,000; lost | 57,600; 72,240; lost |
| Drained | 1,000, all | All lost | 274,193; lost; lost | All lost |
| A pin of 8,000,000 on the penalty | 100, all | Lost | 274,193 | Lost |
| Cycling | 100, all | All lost | 274,193; 50,000; 250,000 | All lost |

The pure design makes phones pay in floods with no cheat, and loses claims that towers' coins save. The added rung changes nothing while coins last.
It is worse in one case, in bold: the coins have failed, and the flood ends within the last 28 blocks of 900. Towers cannot know that it will end.
Likewise a colluding tower can send the rung if all honest towers stay down until then.

**A wrong guess: the added rung would end pins and cycling too.** But the cheat offers the anchored rung and a dear child as one package, which replaces the late rung, and then withdraws the child.
The cycling tests offered the child alone, so they now offer the package. A signed rung cannot expire, and what one tower can add a coin to, a colluding tower can pin.
So with these means either towers can pay for a phone, or nobody can pin it. This chain keeps what it has replaced, so towers go on paying.

Not tried: a key on the anchor, which would stop a relay that has no tower; version 3 rungs, which bound a pin but not cycling; and the pure design with towers that repay the phone afterwards, which could end both.

**Other rungs.** At 128 times, the three cases pay 20,480, 17,952 and 246,048, and all are lost at 300. At 1,024 times, they pay 163,840, 100,000 and 500,000, and only the penalty gains, at 1,000.
A ladder of all three would pay the least of those that meets the flood, for three times the bytes in every record. At 360 the cheat's reserve still pays for a plain vault's penalty.
A rung that was valid for the last quarter made phones pay in the flood of 80%.

**Costs.**

| | Before | Now |
| --- | --- | --- |
| Penalty record, and for each claim lock | 160, 264 bytes | 224, 392 |
| Claim record of one payment of 24,000 or more | 520 bytes | 776, and 128 more in the relay's proposal |
| Signatures of a phone, for a plain revoked state and for each lock in it | 2, 4 | 3, 6 |
| More signatures for a lock of 24,000 or more | | Each side makes 2, and the phone checks 2 |
| Making a penalty record, plain and with a lock | 73, 255 µs | 109, 393 µs |
| Signing such a lock for both sides, and its claim record | 313 µs | 473 µs |

The times are medians of three bests of 300, in a debug build on a busy machine. No round trip is added, and a smaller lock costs a relay no signature.

At 8 kbit/s the larger penalty records took a backlog of 60 small payments to 30.6 s. A batch of 12 was padded to 1,520 bytes, so claim records got five sizes in between, and that backlog takes 29.4 s.
With payments of 10,000 it takes 31.2 s, which is a known issue. A phone's wait for its relay to pass a record on grew past 5 s, so one plain record's transfer now counts towards that wait.

**Still expected to fail.** The older test of shams has locks of 50,000 whose bytes cost 276,000 in its flood, which no rung can pay. The cycling tests fail as above.
A cheat that fills the chain's room for replacements stops a dearer rung in either design.
