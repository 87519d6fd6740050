# A colluding tower, tried again on paper

**Overturned** by [2020](2020-a-claim-record-takes-two-towers.md).

Bug: K8. Not fixed, and nothing was built.

A tower can open a claim record with the commitment that the relay shows it. The relay gives the record to that tower alone, and the payee loses coverage before it goes directly.

| Way | Why it fails |
| --- | --- |
| Lean on claims that are signed whole, and leave the preimages out of the record | A success needs them, whoever signs it. The relay uses them off chain, or on the payer's hold long after the claim's timeout, so no honest tower learns them in time. |
| Have the relay pay first, with no timeout on the lock | The payee then claims after the payer's refund, and robs an honest relay. |
| Store the record locked, and send its key a round trip later | The relay gives the key to its own tower alone. It is the same theft, a round trip later. It would end the padding's minutes, as the key is small, but each payee pays the round trip, and slow links miss 30 s already. |
| Send that key only directly, to all towers at once | The gap shrinks to one lost packet, and stays. Every claim needs three more links. |
| Pass the key through the towers in turn | Whichever learns it first may be the colluder, and stops. |

**What any fix needs.** A claim must finish while one tower is down. With the payee gone, that leaves an exchange between the colluder and one honest tower, and one of them learns first.
So the third tower must help later, before the claim's timeout.

**The one design that is left** seals the record under the gate's key of two shares. The payee sends the plain key once it has seen a quorum, so that one tower is enough from then on.
If a commitment confirms before that, a tower that has acknowledged pushes the record and its share to its mates, and an honest mate opens it and claims. No tower ever gives a share for the asking.
That meets the theft above, and it is not shown to be safe:

- The mate takes a record after the funding is spent, which R15 forbids. It cannot tell an honest push from a colluder's, which comes at the last block that it accepts. It then shows preimages
  that nobody had, in a claim that a short flood beats.
- With a window of 5, two blocks are left for the push, on links that today only pull. The mate may also be `Full`.
- Until the plain key arrives, the relay has the preimages and no one tower can claim. Two towers that are down then cost a payee that is safe today.

It needs a record version, two tower messages and a phone's, and a review of its own. So it needs a later wire version, and changes no script.

**Tests.** `a_colluding_tower_cannot_rob_a_payee_that_loses_coverage` and `…_its_claim_record_on_a_narrow_link_for_minutes` stay expected failures.
