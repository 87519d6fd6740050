# Setting up 2 million phones

## Problem

The largest run had 100,000 phones, and took 2.5 minutes to set up. Reading the lab showed what would not last: every
payer of a held payment kept its wallet in memory, each survey listed every payment, all 4 million coins were granted
before the first channel opened, 1,024 phones were awake at a time whatever the size, and 400,000 awake phones would
have needed 107 processes.

Writing channels straight into the relays' stores would have been quickest. It was not built: nobody would then have
checked a signature or seen a funding, and the run would measure a state that the product may never reach.

## Changes, and what showed the need

| found | change |
| --- | --- |
| By reading: 1.8 million wallets in memory | A payer that only waits is its stored bytes, and taps its held payments when it is visited. The fleet peaked at 11.5 GB, with 190,000 phones awake. |
| By reading: each opening phone asked the chain four things every 50 ms | A thread's questions travel together, once a block. |
| By reading: with 40 threads and 40 relays, a thread had one relay's phones | Each row of phones starts one thread further on. |
| 45% of the chain's CPU was idle worker threads spinning, for batches of a few dozen transactions | Under 128 stay on one thread, and batches are checked side by side unless they share a transaction. The faucet's keys and known transactions are checked with the ledger unlocked. 0.7–1.3 ms a channel became 0.3–0.4. |
| The precise timer's thread took 21% of the fleet's CPU, before the wake-ups that it causes | Tokio's timer from 250 ms round trips on |
| With 780 trunks the drain cost 4.3 ms of server CPU a payment, against 1.4 with 6 | Payees drain eight relays at a time: about 2.5 ms. The machines differed, so the gain is not measured cleanly. |
| 128 visits a relay made a busy machine's phones time out and dial again: 700 payments a second on 8 cores | As many visits as finish in a second: 2,100–3,600 a second on 10 to 13 cores |
| The surplus of held payments also went to phones that are awake at the start, so the first 30 s delivered 10,000 a second | They get none. |
| One phone that could not finish cost 30 s at each move of the drain's chain | Payees and unfinished phones share a round. Waking them apart was tried first, to spare payers a wake, and few payers are not payees too. |

Not done: invoices are 12% of the fleet's CPU while it pays, and could be cached only for merchants. Bunching the
held payments on fewer phones would shorten set-up and drain, but changes what is measured.

## A fleet that is short of CPU

On a shared machine, 200,000 phones woke in 13 s. Frames were then 13–28 s late in the fleet's own queue, so wallets
took their relays for dead and dialled again: 17 cores delivered 190–420 payments a second. A real phone has its own
processor, so that was the instrument's fault. Now the script waits while a thread's frames are 20 ms late. In a second
storm (65,000 in 8 s) 7 to 13 cores delivered 450–2,800 a second. The price is that a starved run plays a lighter load,
so the headline has a target for script lag.

## Costs

All processes together, with 40 relays, on a 32-core machine that other work kept at a load of 100 to 290:

| | CPU | at full size |
| --- | --- | --- |
| Opening a channel | 2.6–3.3 ms | 5,200–6,600 s |
| Saving a held payment | 1.9 ms | 9,500 s |
| Draining it | about 4.4 ms | 22,000 s |

That suggests 8 to 9 minutes of set-up and 12 of drain on 32 idle cores, and so 33 in all, where 25 was the aim.

On separate machines the set-up took 533 s and 637 s. Channels opened at 7,000 and 4,900 a second, and 4,200 and 8,700
in two other runs: each time on another machine for the chain, which is the limit. Whether by its ledger's lock or by
sending every block to 100 followers through a tunnel was not separated. Payments were saved at 30,000 and 27,000 a
second. The audit of 5.7 million payments took about a minute and 1.9 GB.

Disk: 155–200 MB a replica, 1.9 GB for the chain, and 0.75 GB a tower with a day of history.
