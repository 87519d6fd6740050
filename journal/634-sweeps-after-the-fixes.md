# Sweeps after the fixes

Bug: none; fresh seeds, each failure traced

| commit | seeds | failed |
| --- | --- | --- |
| 1171009 | 4,000, among them 81001178 | 1 |
| 7368a77 | 20,000 from 82000000 | 4 |
| 7368a77 | 600 slow, from 1000000900000 | 1 |
| c3ed504 | 20,000 from 83000000 | 3 |
| c3ed504 | 600 slow, from 1000000910000 | 1 |

All ten pass on 0.4.0's binary. That shows nothing, as its runs take other turns. So "old" below rests on the trace and the code.

| seed | finding | cause | kind | now |
| --- | --- | --- | --- | --- |
| 81001178 | left over | A first opening on a coin that a reorg had undone | Not seen before; old code | Fixed, 631 |
| 82011966 | violation | A withdrawal cancelled over a reorg of one block | Not seen before; old code | Fixed, 632 |
| 82014264 | deadline | The check judged the wrong handset | A check that is new since 0.4.0 | Fixed, 633 |
| 82015889 | unexpected close | The same | As 49672463 | Fixed, 633 |
| 82011277, 83003019, 83003464, 83016433 | promise 1 | The payee's own revoked state, with an empty vault, confirms. It is restored, and shows *pending* and no end. | K30, as 49656945 | Open |
| 1000000900043 | unexpected close | The relay loses power 8 ms after a hello. The simulated dial waits 15 s, and the claim's deadline passes. | K7, as 49655857 | Open |
| 1000000910095 | unexpected close | The payee leaves for another relay just as its claim lock stands. It wanted a directory, as its towers had been dead. | Not seen before; old code | Fixed, 635 |

K30 came 4 times in 40,000, against once in 100,000 on 0.4.0. Whether a fix has made it likelier was not looked into. Its expected
failure is `a_payee_that_is_restored_after_its_own_breach_shows_a_delivered_claim_as_received`. The nearest for K7 is
`a_slow_payee_keeps_its_channel_when_its_relay_changes_leader`. No fix was tried for an open one.
