# *Received* waits for a docket at three towers

## The bug

A payee showed *received* before any tower knew. If its phone was lost in that moment, a lying relay with the payer's refund token took the payment back from the restored wallet.
With no relay, the restored history lacked the line or called it *elsewhere*, and a second buyer could pay the same order. Independent tests of restores found all three, on real processes, by cutting a phone's uplink after a few packets.

If nothing reaches a tower after the verdict, a restore cannot tell a relay that lies from one that was down until the refund. So some visit to towers must follow the verdict, and the only choice is who makes it.

## The designs

| | The phone's page ([10303](10303-received-waits-for-three-towers.md)) | The docket, which the relay files |
| --- | --- | --- |
| Round trips from the hello to *received* | 4 | 3, as before |
| The same for three full locks | 8 | 5, as before |
| Bytes of a wake that collects one payment, from 5,383 | 6,073 | 5,865 |
| Pages and dockets sent to towers for each payment of mixed traffic, from under 10.5 | 12.4 | 12.4 |
| Frames to towers for each payment, from under 21 | Under 23.2 | 22.8 |
| The same in a storm, where unhurried messages share frames, from under 6.8 | Not measured | 10.3 |
| One payment that needs a top-up, at a round trip of 3 s | 30.2 s | Under 30 s |
| 30 payments at 3 s and 8 kbit/s | 32.1 s | Under 30 s |
| The diary's group is silent or has a backlog | The payee waits for it | No wait, as the docket goes where the claim went |
| A slow link with a backlog | The money is safe, and the line can be missing | Both are safe |

The figures are the simulator's. The docket keeps the wait and promise 3, so it stays, and the page's patch stays beside its entry.
The page would probably take fewer frames in a storm, as it could share a visit with the penalty record that follows a claim. The docket comes between the two, and rides on nothing.

Other ways that were weighed and not built:

- **Filing in the claim's own visit.** The relay has no verdict yet. A docket that is filed then says only "this may have been shown", and an honest relay would lose each payment whose payee is restored after its outage.
- **A docket that the relay writes itself,** as it writes bulletins. It would cost the phone no bytes. But whoever has a diary's key can forge the towers' answers and let its pages go, so towers would need a new kind of row, with its own copying and quotas.
- **The docket as the diary's next page.** A docket that is never filed would leave a gap, which a restore reads as lost pages, and 256 gaps stop a diary for good.
- **One docket for each payment.** A page takes 480 bytes on the link, and a line in a shared one takes about 45.

## How it works

A docket is a page of a second diary, so towers need no change, and those of 0.9.0 store, copy and show it. [The diary](../docs/reference/diary.md#dockets) has the steps. These are the reasons:

- **It is sealed under the reveal's key.** The plan said that a docket must never mean *guarded*, as a relay could file it and drop the claim record. But the relay gets that key only from three towers' shares.
  So a docket at a tower proves both halves of *received*, and a restore needs no close to show the line.
- **It has the terms.** On a slow link the claim's first page waits until the payments have moved.
- **One docket has a whole claim.** If a payer's relay is silent, the docket is never filed, and the phone sends one for the rest after 1 s. That same way serves a cut wake, a close, a restore and a relay that files nothing.
- **The relay files it only after the commit** of a verdict that is its own (R7). Otherwise a new leader could refund what a docket calls received.
- **Old dockets go** once two towers have the pages with their payments' ends. A restore could miss those pages, so each docket names how far the diary was stored. The restore then knows that pages are lost, and hands nothing back.
- **A relay can file a docket late,** after it has told the phone of a refund. So a page that says *lapsed* beats a docket, and the phone now signs a repayment only once two towers have that page.
- **Dockets have no grant.** If towers refuse one for room, the wallet writes the payments' numbers as a page of the diary, which has a grant, and waits for three towers to have that.

## What failed on the way

- With the terms repeated in that last kind of page, a merchant with only its grant ran out of room before its withdrawal. Numbers alone fit.
- With answers that take 5 s, the phone never showed the payment. It kept two tries of each page, and had dropped each try before its answer came. It now keeps nine of a docket, and gives towers twice as long as the claim took.
- 500 payments at 1 s and 64 kbit/s took 32.1 s. A slow link now gets dockets that fill their padding, and no longer sends the receipt of 42 bytes for each received payment, which the docket replaces.
- 500 verdicts in small frames used up the 16 places for dockets, and cost a second round trip. They now share dockets.

## What it costs

- *Received* waits for one more visit from the relay to the towers, with their sync to disk. That is four more requests and answers for each claim, and one more frame for the phone.
  In the simulator's storm, the frames between servers for a payment go from under 19 to 25.7.
- Towers write 9% more rows and keep one more small diary for each payee at each group that it has used. The last docket at a group stays until that group gets another.
- With a relay of 0.9.0, the phone waits twice and then dials the towers.
- While no group has three towers that store pages, a payment that is guarded stays pending.

## What is left

- A second buyer can still pay an order if the towers have lost the trader's whole diary, dockets too.
- The page that says *lapsed* needs only two towers. If a payment was truly refunded, its relay files the docket all the same, one of those towers hides the page and the other is down, a restore shows it as received.
- A `leave` while the diary is full shows its pending payments with no docket, as their money would otherwise be stuck.

## Tests

`a_restored_payee_keeps_what_it_had_received_with_no_page` was expected to fail, and now passes. The simulator's `cheats/dockets.rs` has a restore with no relay, no page, one lying tower and one that is down, a second restore, two towers,
a relay that files nothing, a silent payer's relay, the end of old dockets, and a late docket. `an_order_is_paid_once_though_its_trader_is_lost_with_no_page` has the second buyer.

Tests in which a relay withholds a verdict now have it withhold the docket too, and tests that refuse pages still let dockets through. Three bounds on waits and requests at towers have the added visit, and the costs' limits have the figures above.
