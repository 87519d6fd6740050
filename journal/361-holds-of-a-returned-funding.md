# The holds of a void channel that comes back

## The problem

Seed 30016638 left 71,209 on chain for good, and its relay kept the closed channel.

A reorg made a payer's funding void after two of its payments were delivered. The relay noted that their holds were gone. A second
reorg, 77 blocks deep, brought the funding back, and the relay published the channel with both holds. The payer had slept through
all this. It woke and stored the outcomes, so the relay deleted both records, and their preimages with them. When the split
confirmed, the relay could not take the holds, and the wallet left them as delivered. The relay lost the money. No phone did.

## Options

| Option | Result |
| --- | --- |
| When a closing channel's funding returns, mark the holds of its live states as standing again | Chosen. The close then ends them as it ends any hold, and no stored format changes |
| Keep every delivered record for as long as its void channel | Not built. It covers more, but keeps records for 60 days that count against the payer's limit of holds |

`a_relay_takes_a_delivered_hold_in_a_void_channel_that_comes_back` fails without the change, with the seed's two findings.

## What is left

A record that is deleted while the channel is void cannot be revived. That happens if the payer stores the outcome before the
funding returns. The relay then loses that payment, as it would if the channel had stayed void. A wallet that saw the reorg takes
the hold back, and one that did not leaves it on chain. This is from reading the code, and has no test.

## A check that was changed

Seed 30045657 had 5 cross a trunk with nothing delivered or in doubt. Both payments had been refunded in doubt, but their payer was
restored and its relay punished, so it showed them as *elsewhere* and gave no token. `docs/promises.md` lists that case. The
trunks' check knew a doubt only by the payer's *refunded*. It now also counts a payment whose token is withheld, as the phones'
check does. That needs the relay's *refunded in doubt* on the wire, and a void or breached channel.
