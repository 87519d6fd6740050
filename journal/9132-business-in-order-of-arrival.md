# Business in order of arrival

The line went by expiry, and new payments came last. At a slow relay of the full-size run the median payer waited 24 s, three or four times as long as a payee.
A greeted phone also stood in line again for its releases, and again for its offers.

Now only a claim within 100 blocks of its cutoff goes by its expiry. All else goes by arrival. A hello with no mail and no outbox stands 4 s further back, so it is neither first nor last for ever.
For 5 s after its greeting a session keeps its hello's place, and waits for no rate. What it starts is still charged, and so delays later wakes. Payees that are overdue keep their share, so a flood of offers cannot take their 30 s.

`scenario squeezed --scale 0.5` ran with both programs at once, each on two cores of a machine that was far too busy. In the storm's last 20 s before the fault:

| a second | received | saved |
| --- | --- | --- |
| Before | 230 and 107 | Under 15 |
| Now | 133 and 190 | 53 and 46 |

## The cliff is still there

After the site's loss, both programs fell to almost nothing in that run, and did not recover. In a like collapse of the whole tenth, a reveal took a median of 20 s to end.
The three towers that are left then take every claim. A phone whose claim is late sends it again, and then to each tower directly, and the relay's pace does not see towers at all.

One fix was tried: while most questions to towers take 300 ms longer than usual, a relay keeps only eight of them open. In one pair of runs that did not collapse, it received 24,865 payments
against 28,324, and its p99 was 17.8 s against 12.2. It also lost three leaders to the other's two, so the pair proves little. A relay that is late to read takes that for the towers' queue, which may be the cause. It was not kept.
