# Reveals and causes in the record

**Problem.** A fleet's history showed neither a reveal nor why a relay closed. So the promise check passed a late delivery if its payee *could* have
revealed in time, and the checkers passed any close that *could* have had a cause. One close of seed 141054 fitted no cause, and its logs were gone.

## Reveals

The fleet writes `revealed` when a wallet stores that it gives a preimage away. That is about one more line in seven in the part `day`.
A payee may be paid only what it revealed by the cutoff, or claimed whole in a wake that began by then. A later reveal in such a wake, finished in another, counts as broken under the docs' excuse.

The estimate by round trips is gone, and it erred both ways. On seed 709060 it passed a reveal one block past the cutoff, and failed a reveal one block before it.
All 48 late deliveries of the part `reveals` were revealed in time.

## Causes

| Option | Verdict |
| --- | --- |
| A line for each claim lock that a phone signs | Not built. A relay also closes over a lock that it signed and the phone never saw. |
| Each checker reads the relays' logs | Not built. A record would no longer stand alone. |
| After the drain, the run copies each commitment's cause from those logs into the history | Chosen. A run on several machines has none. |

A stated cause is only the relay's word, so the promise check still wants the evidence for that one cause. `tallyfern-check` wants the cause to be a claim, or with no cause a lock in the commitment.
Neither accepts a phone's own close over a stalled claim any more, as wallets make none. A trunk's close now needs a payment at its trunk close, beside an outage.
`tallyfern-check` also failed every run in which a reorg had replaced a penalty. It now wants the replacement in a block.

## The close of seed 141054

The part `day` of 0.6.2 showed it again at the first try, with logs. The payer was also a payee, of a payment with its deadline at about block 77. The one close that its relay logged in that block was over a claim.

All towers were dead from 118 to 124 s, and the phone was awake from 117.3 to 127.3 s. A phone with no towers cancels its claim, and for 10 s its relay then claims by proposals, which the relay signs first.
So only the phone's commitment can have had the lock, and the relay's had none. The cancellation is inferred from the code, as nothing logs it.

That close has a listed cause, and the judge was wrong to want a lock in it. It now does without one only if the relay states that cause,
the payment is unpaid, and the payee's last wake before the deadline ended within 10 s of an outage of towers.
