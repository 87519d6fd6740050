# Carrying more on the same funds

`one-way` rejected 23% of its payments when each relay had its net flow of 41 million. Exactly that cannot suffice: fees, trunk
reserves and caps take part of it. But 54 million still rejected 2%, because a relay counted neither the caps that it had in
trunks nor a fifth of its coins, and kept spent trunks open.

Each cell is one run of 11,566 payments, at loads of 40 to 370: those rejected, and those missed if any.

| a relay's funds, in millions | 41 | 42 | 43 | 44 | 45 | 46 | 48 | 54 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | | 2,253 | | | | | 779 | 228 |
| Caps count, spent trunks retire, caps of a tenth, capacity nine tenths | | 21, 1 missed | | | | 0 | | |
| And the needier relay names the cap | very slow | | 0, 1 missed | | 0 | | | |
| And capacity five sixths, with refusals forgiven | 200 | 168 | | 0 | | 0 | | |
| And caps of a seventh (kept) | 291 | | | 3 | | | | |

**The misses.** A village with little to send asked first for each trunk, and so named its cap. The town then put 9.7 million behind a
cap of 186,000, and a payment of 96,000 waited for 33 s. With that fixed, nine tenths still missed when every payee woke at once: the
money went through too many trunks, one after another. At 41 million that run was still draining after two minutes, and its result was not read.
A rejection is allowed and a miss is not, so five sixths stays.

**The cap.** It bounds how much passes at once. The longest wait in `shortage` was 12 to 14 s with a fifth, 24.7 s with a tenth and
20.2 s with a seventh. So this work has cost that scenario 6 to 8 s of its margin. A seed that nothing was tuned on rejected 1 of 11,904 at 1.11 times its flow.

## A flood's batches

A mailbox flood added 140 to 200 ms to another customer's p99, nearly all between *saved* and *received*, where it shared updates with
batches of 450. Beside other payers, crowded letters now get two places for each millisecond of the round trip, and at least 150. The
customer's p99 then grew by 124, 77, 48, 55 and 105 ms in five runs, all within the target. The flood goes at 670 a second instead of 1,600,
at a round trip of 50 ms. From 225 ms on nothing changes.
