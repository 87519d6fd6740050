# Checked runs

Every run of `tallyfern-check script`, failed ones included. All have 10,000 phones, 4 relays of 3 replicas, 6 towers,
400 payments a second with bursts, room for 4,000, 100 lost phones and a breach of 400 channels, unless noted.

- **One machine:** 120 s, 56,000 payments, 28 kills, pauses and partitions, with old and empty disks. Other work shared the machine.
- **Five machines** (`--seconds 180 --no-server-faults`): 83,200 payments. Power cuts of one server, twice, and of all servers and
  the chain; a partition; a server destroyed and replaced empty. Processors differed and links were tunnelled.

## Before the freeze

| commit | where | seed | result |
| --- | --- | --- | --- |
| 85188d7 | one | 7101, no lost phones | No verdict. Stopped in the drain: the lab could not yet follow splices. |
| about db46842, before splices | one | 7102, no lost phones, ample room | Clean |
| 0f37b04 | one | 7101 | **15 violations:** A |
| 760d3eb | one | 7104 | **20 violations:** A, and one that came back as B. The drain gave up on money that a restored payee showed as pending, which did not recur after ffc3972. |
| 760d3eb | five | 7103 | **17 violations:** A (13), B, C, and D twice. The last power cut came at the script's end, so later runs have it 45 s sooner. The same pending money showed here. |
| df9316f with A's fix | one | 7101 | **1 violation:** B |
| 5f86846 with A's fix | one | 7104 | **1 violation:** B |
| eca026f | one | 7105 | Clean |
| eca026f | five | 7103 | **1 violation:** E |
| f095c66 | one | 7106 | Clean |

## After the freeze

| commit | where | seed | result |
| --- | --- | --- | --- |
| 9e19e96 | one | 7101 | Clean |
| 9e19e96 | one | 7104 | **1 violation:** B |
| 9e19e96 | one | 7107 | **3 violations:** B, all of one phone |
| 9e19e96 | five | 7103 | Clean |
| aacac76 | one | 7101 | **1 violation:** B |
| aacac76 | one | 7104 | **3 violations:** B twice (one only presumed, though its balance shows the refund), and F |
| aacac76 | one | 7107 | **4 violations:** B three times, and G |
| aacac76 | five | 7103 | Clean |

The three runs on one machine ran at once.

## With outcomes kept until shown

| commit | where | seed | result |
| --- | --- | --- | --- |
| about 8cc8532 | one, at loads of 165 and more | 7104 | **4 violations** of promise 3, paid after 30.1 to 31.7 s. Not looked into. No B or G. |
| about 8cc8532 | one | 7107 | Clean |
| about 8cc8532 | one | 7101 | Clean |

## Causes

| | what | done |
| --- | --- | --- |
| A | A breach ends every hold, and the backup listed only payments with a hold. A victim that was then lost never heard its outcomes. No money was lost. | Fixed in 1d0f66b, with a test. The relay now keeps the channel until its news is shown. |
| B | The phone stores a refund, or signs its hold away, and is lost before the refund is safe to show. The relay has dropped the record. The money is in the balance, or in the penalty. Read from the histories' timing, not reproduced alone. | Fixed in 152fc5e ([100](100-outcomes-until-shown.md)). |
| C | `cheat` published a state whose revocation had not reached the relay, as the phone slept with the frame on its way. The relay had no secret to punish with, and lost nothing. Inferred from five payments that it never saved. | Fixed: the thief takes only a state whose revocation the relay has answered. |
| D | A tower took a revoked state's claim lock with the claim record, which returns the unused budget to the relay. The victim got the claim and the vault. The manual allows it. | The checker was wrong. It now counts these, and allows only the budget. |
| E | A punished cheater's `penalty` was written as 0, since its wallet keeps a state as live until towers cover it. | The lab was wrong. Reproduced with four phones. |
| F | A payee with a round trip of 1,076 ms and too little room was paid after 30,048 ms. It needed a splice, and single servers were failing. Nothing in the manual excused it. | A real miss of promise 3. See [112](112-a-top-up-on-a-slow-link.md). |
| G | As D, and the wallet counts the budget that went back to the relay among its own chain fees. The victim still ended ahead. Only this checker reports it. | Fixed in 7c04656. Only the figure was wrong. |

## What the clean runs excuse

Of 6,000 to 11,000 waits with 30 s of coverage in a run, 17 to 286 ran past 30 s because a channel had closed. Payments
do not follow a breached payee to its next relay: in the first run on five machines, 2,158 were held for their whole
day and refunded, and 1,326 of those were saved after the breach. Up to 46 more waits were excused by a restart of
the payee, and up to 19 by servers being out. The longest wait within the promise was 29.9 s; servers may have been out for part of it.
