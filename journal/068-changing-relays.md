# Adding and retiring relays in a running cluster

**Problem.** A directory had a serial and a status for each relay, but nothing could change or sign one, and nodes
read it only at start.

| Option | Why not, or why |
| --- | --- |
| Nodes reload the directory while they run | Peer tables, quotas and the listener's limits are all sized at start. Not tried. |
| A control socket on `up` | One more listener, and no help to a cluster without `up`. Not tried. |
| The command edits the folder, and `up` rolls the nodes | Chosen. It is the manual procedure, automated, and a cut at any point leaves files from which the next `up` starts. |

The plan keeps a list of changes, from which the serial and the statuses follow. `up` waits for each replica's
`replica recovered` line, as an operator would, so that line is logged whatever `RUST_LOG` says.

**What failed.** The test pays one phone about every 100 ms while its relay is drained and retired. On the first run,
90 s after the retirement, the relay still had 2 trunks, 9 unfinished closes and 4 held payments. The 4 had arrived
between the payee's friendly close and its forwarding record. They could never be collected, but until their cutoff, a
day later, the payer's relay kept opening trunks for them and the retired relay kept closing those. Now a draining
relay refuses a payment for a phone that has left, and a payer's relay refunds what it holds for a retired one.
Delivering them instead needs the notice sealed again to the new relay, which only the payer can do.

From reading: a phone that sleeps until its relay is stopped had no source for the new directory. It now visits another
relay when it needs a channel and its own stays silent.

**A hang in `up`.** With 3 copies of the command tests at once, 15 clusters never became ready. A block had come between
the relays' hosting coins and their own funds, so they opened their trunk with hosting coins, which the wait for trunks
does not recognize. Own funds are now granted first, and the same 3 copies passed in 18 s.
