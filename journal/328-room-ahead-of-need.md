# Room ahead of need

The aim was that under 0.5% of payments wait for a splice, on at most 1.5 times the capital. It is missed.

`one-way` cannot show it: each payee wakes once, to a backlog that piled up before the run. Replaying its amounts, every phone
would need about 400,000 of room from the start, which is over twice the capital. So `one-way-steady` has ten wakes for each.

A model of log-normal amounts, with 2.5 payments a wake, twelve wakes and no merchants:

| top up when the room is under | wait | capital |
| --- | --- | --- |
| Never | 8.0% | 1 |
| Half of the last room | 2.1% | 1.24 |
| 8 mean payments, to 16 | 1.2% | 1.03 |
| 16, to 32 | 0.65% | 1.14 |
| 24, to 48 | 0.54% | 1.26 |

The long tail sets the need, so the rule goes by the relay's mean payment. In the lab, at half scale, for the first 600 s:

| | waited over 1 s | capital, whole run |
| --- | --- | --- |
| 0.3.0 | 14.0% | 1 |
| Ahead by the mean only | 4.4% | 1.02 |
| And by the payee's own pace | 2.4% | 1.07 |

The first try gave a till that was idle for a moment room for seconds, so up to 19% of tills' payments waited. In the last run's
final two minutes the machine's load reached 345, and a third of all payments took over 1 s, also for phones that hardly splice. The whole
run's figure is 8.8%. The measure counts any such wait, so 2.4% is an upper bound.

A first wake can outrun the first room, and a till's payments wait during each of its splices. The rest was not separated from
the load, nor from the lending share. Payments that go on during a splice would end the tills' waits, and need both channels signed at each update.
