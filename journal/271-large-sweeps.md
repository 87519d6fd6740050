# Sweeping until 100,000 fresh seeds are clean, which they are not yet

**Problem.** 0.3.0 added dishonest towers, copied wallets and deep reorgs to the simulator's faults. A few thousand
seeds after each change found little, so we ran large sweeps, each on seeds that nobody had seen.

| commit | seeds | failed | what they were |
| --- | --- | --- | --- |
| a4cc3d6 | 48,000 | 46 | Journals 250 to 253 |
| df655c4 | 100,000 from 3000000 | 18 | Journals 250 to 254 |
| f5a321b | 100,000 from 4000000 | 26 | Journals 260 to 264. Eleven were one fault, which a narrowed check (255) had just begun to see |
| 151354d | 100,000 from 10000000 | 10 | Journals 265 to 270. One lost 47,977 at a restore |
| d4abeb5 | 100,000 from 12000000 | 5 | Below. One check was looser then (269) |
| 7b364fb | 100,000 from 14000000 | 7 | Listed in `docs/figures.md`, and not traced. Five have a deep reorg. Mended in 272 to 287 |
| eb5e7c1 | 100,000 from 30000000 | 13 | With the new flights. Journals 303 and 361 |

**What is left of d4abeb5's.** None of these five was traced to its end, or fixed.

| seed | what the trace shows |
| --- | --- |
| 12015304, 12052893, 12086391 | The payee moves, and a trunk closes with locks. That looks like journal 254's kind. Journal 270 has a design for it. |
| 12054772 | A phone in mid-claim closes at its deadline, a second before it hears that its twin's restore has superseded it. |
| 12018264 | A retired relay closes a channel that opened two blocks before. A deep reorg follows. |

Seed 3019146 of the second sweep was a real loss of 14 after a reorg of 100 blocks (journal 252). It has no fix, so a later sweep can find its kind again.

**What we learned.**

- A clean 2,000 says next to nothing here: every fix had one, and the next sweep still found new kinds. Most kinds showed in one
  seed of 100,000, so more of that rarity must be left than the last sweep shows.
- A quick fix can open a hole that no seed finds, as the simulator's liars tell only the lies that they were taught. Journal 268's first
  form let a peer be paid past the cutoff. Reading the diff found it.
- Half of the runs of one test on real processes failed on an idle machine, after it had passed on busy ones (236).
- One finding was the check's own: it credited a phone with its relay's fees (4047713), which also made it lenient by that much.
