# Rationing towers' coins does not stop shams

K62 and K63 stay open. A relay closes channels with itself over full claim locks, in a short and dear flood. Each costs the towers up to 10.7 million, and they then have nothing for a true claim in a long and cheap flood.

We built three rules, and ran each against a thief that lowers its flood from 60 to 1.5 times the usual fee, for as long as its shams cost the towers anything.
The three towers had 6 million. The true lock had 500 payments and 20,000, in a flood at twice the usual fee.

| rule | shams needed | the true lock | earlier tower tests that fail |
| --- | --- | --- | --- |
| None | 21 | Stolen | 0 |
| A loan of over 32,000 gets at most 1/16 of what is left | 165 | Stolen | 13 |
| Such a loan leaves an eighth of the most that the tower has had | 48 | Stolen | 2 |
| A claim gets no coin until the last quarter of its window | 21 | Stolen | 1 |

A sham is a valid claim, and its maker chooses its amount and its window. So each rule also refuses true claims that towers pay for today, and more shams cost little beside the flood. None was kept.

The flood's price is what protects a claim. `flood_prices::` measures it, and what it can take, for the [threat model](../docs/threat-model.md#what-a-flood-costs-and-takes).
`shams_in_short_dear_floods` is the expected failure.

K70 to K73 got no new attempt. Their measured costs are on the same page.
