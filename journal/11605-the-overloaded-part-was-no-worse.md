# The overloaded part was no worse

[10101](10101-a-brake-in-place-of-the-door.md) left open whether the brake had made the part `overload` of `tools/promises` worse, or the builds' lack of LTO had. Two pairs with the same profile ran side by side on seed 1, with their cores swapped for the second.

| | missed | paid p50; p99, s | payers untold |
| --- | --- | --- | --- |
| 0.9.0 | 3,456; 3,835 | 11.8; 45.1 and 11.9; 45.9 | 1,446; 1,542 |
| 436afd25 | 4,482; 3,251 | 10.7; 45.0 and 10.7; 43.9 | 1,342; 1,365 |

**So it was the build.** Both pay 300 to 450 a second on their one core, and end at the same time. The count of misses swings, as thousands of waits lie near 30 s. The machine was busy, and the script lagged by 2 to 4 s in all four.

**Refunds that came late** are the same waits. In the two that were traced, the relay had refunded the payment in the block after its cutoff. Each payer stood in line for 40 s, with letters of its own, and heard of the refund with its greeting. At several times its capacity a relay can only choose who waits.
