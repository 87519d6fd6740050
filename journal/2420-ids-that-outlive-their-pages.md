# Ids that outlive their pages

**Problem.** A restore from the words paid an id again in three ways. Its order had finished before the upgrade, or over 90 days ago, or while towers
were away for 8,192 entries. In each, the wallet's file had the id and the diary did not.

**Rule.** No page may go until a later one has every id that the wallet has used. The writer reads them from the stored history, a page at a time, and only
while towers have all its news. The same reading serves an upgraded file, which also tells its last 1,000 lines whole.

| option | why not |
| --- | --- |
| Ids in the account | The account is written whole in each turn |
| Ids at a chapter's start | Each restore begins a chapter, and would send them all on whatever link it has. At the end they are sent once in 90 days |
| A filter of fixed size | Once it is full, a restored wallet refuses every new id |
| Refusing all ids up to the highest | It says nothing of hashed or random ids |

None of these was built. Ids are kept exactly, as runs. 99,999 that count up take 5 bytes as one set. 1,500 random ones took 20,992 bytes of pages at 640 to a page, and
take under 19,500 at 750, against 388 or more for each whole payment. So a diary grows with scattered ids and not with time, and the towers' quota for one diary bounds it.

A restored wallet that knows only an id refuses the order. It cannot say how the first one ended.

The last channel whose close was ordered is now in the diary's head, so a repeated `close` stops after a restore too.

**Tests.** `an_id_stays_in_the_diary_after_half_a_year` looked for a whole payment in the writer's pages. `an_id_stays_in_the_diary_for_years` replaces it, with real files,
two restores and the refusal. No test runs a network for half a year.
