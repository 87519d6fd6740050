# What waiting costs

With [the brake](10101-a-brake-in-place-of-the-door.md) on and the line stopped, the rig's slow host still had 5,200 datagrams a second between phones and relays, which is as many as when it served them. So its queue never drained.

A capture on that host, 4 to 8 s into the trigger:

| a second | packets | why |
| --- | --- | --- |
| Idle phones' pings and pongs | 1,720, from 900 in calm | Each went four times. A link waited 0.2 s for an answer, and the queue took 0.4 s |
| Callers that joined the line | 2,830 for 230 callers | The hello, a receipt, `Busy`, the address's proof and its answer, and tokens. Most went twice or more |
| Wakes that were under way | 500 | |

**What is sent again into a full queue only keeps it full.** So:

- While the brake is on, a port answers each hello with a receipt. Both ends then send no copies, leave TCP alone, and wait at least 0.7 s before they send again. So does a ping after 10 s of silence, always. The slow host then had 3,100 to 3,900, and the longest wait fell from 25 s to 18.
- A link to a relay opens its pipe late, unless a deadline is near.
- A sparing dial sends four hellos and an idle one three, where each sent two. A dial that had lost both was dead for 20 s. Repeats without end, each 2.5 to 10 s, were tried first: 10,000 phones with no leader then sent twice the hellos, and `packet_budget.py`'s squeeze did not recover.
- An owed record goes through the relay again while a direct try drags on.
- Once two groups have failed both ways, a phone's dials are sparing, unless a claim's deadline is within two minutes. Each first hello leaves when it did, so no direct try of R19 comes later. Eager dials of about 2,000 phones had held a network of 15,000 packets a second at 100,000.
- In a jam with no leader, a candidate tells its crowd at 200 a second and not 4,000, and gives receipts too.

**Not done:** one policy for all of a phone's retries, with a budget. Pauses between direct tries still have no jitter. Drawing them shorter adds a third to the load, and drawing them longer weakens R19, as [9502](9502-dialling-a-silent-tower.md) found.

**Costs.** On a braked relay a lost packet costs 0.7 s, where it cost 30 ms. Where UDP is blocked, a dial to the third or a later group of towers begins its TCP about 1.5 s later.

**Tests.** `couriers/crowds.rs`, `links/crowded.rs` and `flows/owed_records.rs`. `links/unanswered.rs` now allows a sparing dial 12 hellos to three replicas, where it allowed 6.
