# Sharing a narrow link has not slowed top-ups

At 8 kbit/s, a round trip of 2.5 s and 5% loss, a payee that needed a top-up had waited 69 to over 100 s, against 54 to 57 s on 2549f4e0.
The suspects were [6003](6003-a-direct-claim-jammed-a-narrow-link.md) and [6005](6005-a-failover-jammed-narrow-links.md).

Each pair below ran at the same time, on real processes. The lab shapes packets. The command line went through a proxy, which drops datagrams and only imitates TCP's losses.

| Program | Payees | Median | Over 57 s | Longest |
| --- | --- | --- | --- | --- |
| Lab, 2549f4e0 | 300 | 40 s | not counted | 83 s |
| Lab, 81a7f2c1 | 300 | 40 s | not counted | 84 s |
| Command line, 2549f4e0 | 320 | 35 s | 4 | 91 s |
| Command line, 81a7f2c1 | 320 | 35 s | 11 | 72 s |
| Command line, a later debug build | 320 | 35 s | 4 | 71 s |
| The same build, with the rule of 2549f4e0 for `is_shared` | 320 | 36 s | 12 | 122 s |

Both programs have a long tail, so a few runs cannot compare them. The difference of 4 to 11 may be chance, and a small regression from another cause is not ruled out. Nothing was changed.
