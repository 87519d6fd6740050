# The last changes to the servers, under test

Each trial ran once, on real processes of 26fe45c5, on a busy machine.

| trial | result |
| --- | --- |
| An upgrade from 0.6.2 with 101,400 held payments. Leaders were killed or paused six times as they indexed | Each was delivered once, and the books reconciled |
| Wallets slept through new fees, a new relay, new keys and a drain | Each payment cost its quote. After a rejection for its fee, the next had the new one |
| 900 phones, with short wakes, top-ups, a hung relay and two hung towers | All 3,182 payments were delivered, with no close |
| 20 pairs paid each other back and forth at a relay with few funds | All 1,280 were delivered, with 48 transactions and no close |
| Five withdrawals, while nodes and commands were killed | Each was paid once |

## An uneven link after a jam

One relay had ten wakes a second, each of 40 s and with one held payment. Its replicas were 40 ms apart. For the jam, they were 340 ms apart for 15 s, and the chain's answers took 450 to 900 ms.

| jam | the chain's answers otherwise take | the limit lasted | missed, of 1,400 |
| --- | --- | --- | --- |
| No | 30 to 90 ms, drawn twice a second | None was set | 0 |
| Yes | 30 ms | 20 s | 0 |
| Yes | 30 to 90 ms | Over six minutes, into the drain | 63 |

[The rule](3161-letting-phones-in-after-a-jam.md) takes 25 ms over the shortest answer for a queue, which such a link shows all the time.

## Trunks' caps in a large mesh

With one replica each, 100 relays made 30,844 offers of funding, where 9,900 would do. Of each pair's last offers, the smallest cap was 27% of the median, and a tenth were under 57%.
With 40 relays the smallest was 45%. The cause of the refusals was not traced, and nor were the final caps on a machine as starved as in 3200.
