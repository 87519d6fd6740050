# Places for short claims

**Overturned** by [2000](2000-one-long-claim-window.md).

A relay could take the preimages of many claims with short windows, let their payees sleep, and publish them all at once. A test showed
14 of 20 paid. The plan was a cap at the towers, of (w − 3) × `block_txs` ÷ (4 × groups) for each relay: a claim record holds a
place until its penalty record comes, and an unused place lapses at the payee's deadline.

## What an attack on the plan changed

| attack | answer |
| --- | --- |
| Get the place at one group, and steer the record to another by dropping uploads. The place looks unused, lapses, and is used again | Nothing lapses. A claim that was never revealed ends anyway, in a cancellation's penalty record or in a close |
| Then a place at the next group would leak, as the penalty record goes home | The phone stores the groups that it has asked, and tells the other one |
| Split a batch into four locks | Places count locks |
| Ask towers in pairs, or with one that lies | That is 1.5 or 2 times a tower's cap, which the 4 allowed for. It is now 2 × (towers − 1), for groups of up to five |
| Ask for a longer window, or in another relay's name | The answer covers the windows and the relay |
| A stranger or a tower asks in the relay's name | Only the relay's own link may ask. It supplies the windows, and asks only two groups for one channel |
| Free a place with junk under a ticket of the relay's own | Only the uploader that the place was given to frees it |
| Wait for a tower's restart | A place is on disk before the answer |

## What tests found

- The towers' answers come a few milliseconds after the revocation. The phone had by then sent its penalty record alone, and skipped its guess
  of the settlement, which cost a payer a round trip: 1,910 ms for 1,750. It now holds the record for the first answer, and guesses after it.
- A relay stopped passing answers on after two `Good`s, one of which could be forged. Uploads then go directly, but places cannot, so one tower
  could have had every short claim refunded. A run of 3,000 seeds, some with lying towers, had not shown it.

Two more came from reading. Cancelling at the first refusal would refund every payment that had just passed its cutoff, so the phone asks for 6 s.
And a long payment would have been cancelled again and again with a short one, so after a failure it goes alone.

## The numbers stay

`docs/figures.md` has the runs. With twenty groups, and 120 times the headline's rate on each tower, the peak was 26 of 50 and nothing was refused.
At 1,200 times the cap bit, and 36 more of about 1,400 payments that could be delivered were refunded.

## Not solved

- **A relay's own phones can keep its places.** It takes at least 500 channels to deny the shortest window, and 250 more for each further block. Closing
  channels that overstay was designed and dropped: such phones can renew their places faster than any fair limit. Nobody loses money.
- **A tower that is down when the penalty record comes** keeps that place until the phone's next update: 58 after six towers were killed in the
  fiercest run with twenty groups, and none in the run with no kill. A mate's copy cannot free it, since a relay can stamp records of its own under the phone's uploader key.
- **Long windows have no cap,** and a relay's own sham channels need no places. Filling the blocks with those is a flood, which the chain assumption excludes.
