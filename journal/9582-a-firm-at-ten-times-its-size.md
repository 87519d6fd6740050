# A firm at ten times its size

A firm paid 5,000 and then 50,000 wages to eight payees that stayed online. These are seconds of CPU in release builds, once each, on loopback and a very busy machine.

| 52e9eb8c | 5,000 lines | 50,000 |
| --- | --- | --- |
| `balance`, a page of `history`, `invoice`, `support-code` | 0.01 | 0.01 |
| `sync`; `pay` | 0.08; 0.09 | 0.08; 0.12 |
| Over HTTP: the balance, a page of history or events, an order, a quote, a payment | Under 0.01 | Under 0.01 |
| A history with a filter that nothing matches | 0.03 | 0.14 |
| `statement` | 0.09 | 0.66 |
| `batches` | 0.20 | 2.6 |
| A daemon's start, with all those lines' events to take in | 0.9 | 8.9 |
| `restore` | 0.48 | **7.7** |
| One payroll | 2.9 | **Refused** |

## A restore

It wrote all the pages so far after each portion of 32 KiB. Rows of their own would change a stored format. A timer would leave the cost quadratic, and a share of the whole reading would let short wakes store nothing.

So it writes once a fifth of what *this wake* has read is unstored. The first portions are each stored, and a wake that is cut off loses a fifth at most.
With 55,000 lines it now took 5.1 s under the profiler, whose profile is flat.

## A payroll

| Option | |
| --- | --- |
| A longer outbox in the wallet | Each turn looks through all unfinished payments, and the diary's formats count on 8,192 |
| The office stores the rows, and a daemon feeds them in | A new stored format, and money that leaves days after a call |
| **The command stays, and feeds them in** | Nothing new is stored. A repeat already finds the rows that are unsent |

`pay-batch` checks all rows and the whole sum first, and leaves 128 places to the firm's other payments. It succeeds only once every row is saved. The money for waiting rows is not set aside.
Over HTTP a batch is still queued whole or refused, as a program may take an answer of 201 to mean that all will be paid.

One file of 50,000 rows took 46 s of CPU, where 5,000 took 4.8, both under the profiler. A page of batches now ends once it has passed 8,192 rows, as twenty such files would take a minute.

Payrolls of 5,000 took from 4 to 199 s by the clock, as the machine's load rose to 110. In the slowest, all rows had been delivered and the command went on waiting, probably for its diary, whose pages go singly on a link that seems slow. That was not traced.

## The chain

It was thought to take 3 GB for 2 million channels. The first full-size run's report has 2.7 GB for its three replicas together. One took 0.5 GB for 142,000 channels, so that does not outgrow its job.
