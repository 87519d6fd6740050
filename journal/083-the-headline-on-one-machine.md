# The headline on one machine

One run at 9a082f7, the only one at full size: `scenario headline --tower-history 1000000`. The disk had room for a fifth of a
day of tower history. A build and a few simulator seeds may have shared the set-up, and one profile of 5 s the script. Other work shared the drain.
`docs/figures.md` has the table. **The audit failed, with 5,365 payments missed.** It found nothing else. No node crashed, and 60 channels closed.

| script's time, s | phones awake | saved a second | received a second | phones late by, ms |
| --- | --- | --- | --- | --- |
| 10–40 | up to 100,000 | 3,000 | 3,060 | 70–220 |
| 50–70, the storm | 143,000–203,000 | 2,700–2,900 | 7,000–8,000 | 1,500–3,500 |
| 80–140, the failure | up to 300,000 | 1,400–6,000 | 5,000–7,700 | 11,000–27,500 |
| From 150 on | 300,000 down to 160,000 | 3,000 | 3,000–4,500 | 20–300 |

From the storm's start no core was idle for two minutes. The ten missed payments that the audit lists all belong to phones that woke within
10 s of the failure, at the relays 0 and 20. The closes were not traced.

After the peak, samples of the whole machine gave: relays' logic and sockets 28% (with the run's own process), replicas 10%, towers 7%, idle or
waiting for the disk 25%, and most of the rest to the phones. The kernel took 22%. No symbol of ours reached 6%.

## What it says about the next work

- **The disk.** In the quiet part 16–29% of all CPU time was I/O wait, and the p99 after the peak was 7.8 s. 180 processes sync to one
  virtual disk. Whether fsyncs or compactions are the cause was not measured.
- **The peak** needs more CPU than the machine has. A delivered payment cost the servers 4.0 ms, at 75 a second for each relay.
- **The failover** decides the p99 even with CPU to spare ([131](131-headline-on-separate-machines.md)), and has no profile yet.
- **Overload sheds badly.** At `saturation --scale 1.5`, two relays saved 1,400–2,200 payments a second of 6,000, at 2.7–4.0 ms each.
  Before the speed work (1f79d85) they saved 900–1,200, at 4.8–6.3 ms.
