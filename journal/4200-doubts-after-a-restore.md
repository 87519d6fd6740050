# Doubts after a restore

0.7.0 took an id for free unless it had seen a sign of loss. Six bugs each found a loss with no sign. Now an id is free only with a proof that nothing is missing.
`Store::id_uses` answers *used*, *free* or *unknown* for every order and every read. `docs/diary.md` has the rules.

## Choices

- **Evidence is stored, and verdicts are computed.** A stored verdict could not be taken back when a silent group or relay returned, and each later restore inherited it.
  So a volume's `Assurance` lists the pages, relays and backups that are unaccounted for, and the next restore judges them afresh.
- **A restore links to the earlier volumes, and writes no whole chapter.** The first plan had it retell every id. That costs up to 11 bytes an id on a slow link, and until it ends the link is needed anyway.
  A whole chapter is written only when pages may be gone: towers have lost records, a used group is removed, or a restored file knows pages that the towers lack.
- **New kinds of entry stand in a page's padding.** Pages of their own would have cost a page more, and 0.7.0 reads a mixed list as empty.
- **A batch is two ids,** the digests of its key and of its rows. Ids are already kept, retold and handed over.
- **Any subset of a purse's notes is suspect.** The plan used the purse's greedy choice, but the lost phone chose among other notes than those that are suspect now: 3, 3 and 5 can have paid 6.
- **No doubt lapses.** The plan ended one 90 days after its first grant, and listed that as a way to pay twice. So a wallet whose relay never returns needs grants for good. `--count` makes that one command.
- **Any hole is a doubt,** even above the bookmarks. A withdrawal from plain coins has no bookmark.
  But a funding's page goes ahead of those that wait. The property test showed that a phone lost just then left a doubt for good, in 7 of about 2,500 seeds. So such a page demands no earlier one.

## Costs

A restore with a purse, or with a dead relay, now needs `allow-orders`. A bookmark is 13 to 23 bytes in a frame that is sent anyway, and one more record in that write at the relay.
A batch adds an entry of about 25 bytes. The account has version 8, and a relay's records version 3.

## What can still pay twice

- All the towers of a group lose the last pages, and the only relay that had their bookmark is silent and has no channel in the rest, or lies.
- A relay hides a payment that no page has, and covers the sum with an old label or a receipt that no page has.
- The phone is lost before a batch's first page is stored, or the batch is from 0.7.0. Its office is lost too, and every payee in the repeat is new.
- A second restore comes after the diary has let go of a note that paid for an unknown sale, which takes over 90 days.
