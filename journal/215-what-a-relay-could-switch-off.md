# What a relay could switch off

A test showed an awake payee robbed. Its relay swallowed the claim record's upload, had a colluding tower read it, and then said
`Closing` or sent half a settlement. Either made the phone stop uploading. The question for the rest of the wallet was: which of its
timers and conditions take their input from the relay?

| the relay | the effect was | now |
| --- | --- | --- |
| Says `Closing`, or begins an update | No claim upload | The record is for the last complete state, whatever has begun since |
| Says `Closing`, and refunds one payment of its own in the batch | The wallet dropped that preimage, and could not open the lock | A payment stays while its lock stands |
| Hangs up over and over | Each hello's question reset the route to the home group, or renewed the pause | While records are owed, only uploads steer |
| Stalls a few dials | The wait for an upload grew with the link's patience | At most 4 s through the relay |
| Offers a long window at its last block | The direct upload came too late, and a long claim was never closed over | The relay gets half the time left. A claim that towers refuse is closed over |
| Sits on towers' answers | They counted as new on arrival | A height is as old as its request |
| Talks, and passes no question on | The phone never read the chain | It reads it 20 s after word was due |

Each row has a test in `crates/sim/tests/cheats/defences.rs`, and all eight failed on the code before.

## Storing the record, or what it is made of

The plan was to build the claim record at the reveal and store it. It can be 65 kB, and the account is rewritten at every turn that
changes it. A wallet of 0.2.0 in mid-claim would also have needed the old way beside the new.

The reveal already stores the state and the preimages, and signatures are deterministic. So the record is built from those at each upload,
and there is nothing to migrate. The price is an invariant: no payment may be dropped while its lock stands. Looking for breaks of it
found the second row, which a stored record would have hidden only while towers answer.
