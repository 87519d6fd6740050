# A beat that stays short

**Problem.** The beat began to grow once a thread waited for a core a tenth as long as it ran, and was longest at six tenths (9103). That last setting had not been timed.
In the full-size storm on 6daee090, one host's leaders made 65 rounds a second when calm, 53 when it was 36% idle, and 38 when it was 23% idle. So beats nearly doubled with cores to spare, and a payee waits for about a dozen in a row.

Three settings of a9190073 played together on 12 cores, once: four relays and eight towers in three sites 20 ms apart, with 360 payments and 156 wakes a second, and data in memory. The audits were clean.

| Waiting for a core at which the beat grows | shortest beat, ms | servers' CPU for a payment, µs | wake to paid p50; p99, ms | pay to saved p99, ms |
| --- | --- | --- | --- | --- |
| 0.1 to 0.6, as before | 14 | 3,445 | 1,766; 1,943 | 1,709 |
| **0.7 to 1.5** | 14 | 3,765 | 1,664; 1,826 | 1,624 |
| 0.7 to 1.5 | 7 at relays | 4,147 | 1,620; 1,746 | 1,608 |

**The second is taken.** It buys 100 ms with 9% more CPU, and only while the machine has that to give. The third buys less than half as much at the median for as much again, and would cost it on an idle machine too.

In `squeezed`, where four cores do run out, the first had 1,751; 9,052 ms and the second 1,646; 2,823. Those were single runs at different moments on a busy machine, so they show only that the later growth met no cliff.
