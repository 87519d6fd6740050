# Capital and closes with long margins and notes

A lock now lasts 1,170 blocks longer, and purses lock money for days. We feared that relays would need more funds, and close more channels.
`docs/liquidity.md` at 3e7233da has the figures: capital is within 8% of 0.6.2's in every scenario, and none has a close.

Trunks and room are locked only from a release to its verdict, however far the expiry is. An unspent note is its buyer's money.
Only `one-way-steady` tests notes hard, with 6,043 sales. The other two `one-way` runs had under 200, as few phones wake, and the rest had purses and at most one sale.

## A relay that is dead for an hour of blocks

Blocks took 40 ms, and the relay was dead for 72 s. If no cutoff falls in the outage, neither release closes anything.
If the cutoffs of 240 claims in flight do, the count depends on how many the kill catches between signature and reveal:

| `outage-past-expiry` | closes now | 0.6.2 | conditions |
| --- | --- | --- | --- |
| `--scale 0.02`, seeds 44, 45, 46 | 48, 44, 38 | 49, 55, 39 | Side by side on eight cores |
| Seeds 42, 43 | 38, 42 | 3, 34 | 0.6.2 ran later, while other work filled its cores |
| `--scale 0.2`, seed 41 | 0 | | Five runs at once. Probably no claim had got that far |

We see no rise. The first comparison showed one, of 38 to none: 0.6.2's own script has its cutoffs at other heights, so with quick blocks they passed before the kill.
`vary.py --short-margins` now gives it the same cutoffs.

## What went wrong on the way

- Six runs and three simulators ran at once, at a load of over 400. Three audits failed, with 2 to 91 payments that missed their 30 s, and so did one of 0.6.2, with 14. The misses that were read fell in the drain or just after the outage, when up to 1,000 phones
  need a top-up at once. No money was lost, and no channel closed. Six more such runs were stopped. On cores of their own, the four that had failed were clean.
- `jamming` was not flooding. The wallet refused 7,634 of its 8,000 payments as too small, on 0.6.2 too, and no figure counted rejections. It now pays 50 at a time, counts them, and still meets its targets.

## Seed 1000000000067

It ends in an *unexpected close* on 93fd9a3b, and not on e390e444. A payee signed a draft at 41 s, its link broke, and it slept through the draft's deadline. It woke at 162 s and sent the signature again.
R27 names that close: the relay must never sign a void draft, and the phone cannot sign another state of that number.

The check was wrong. It asked whether the payee had had 10 calm seconds before the *close*, and a hand-over between leaders had put the close 10.7 s after the wake.
For a draft it now asks that of the *deadline*, after which nothing can help. That is stricter too: a fault after the deadline no longer excuses a draft that went void in full coverage.
`a_signed_void_draft_is_a_cause_to_close_however_late_the_relay_hears_of_it` and `the_checks_find_a_draft_that_went_void_while_its_payee_had_coverage` test both sides.
