# What the fixes of 0.6.0 cost

c9247a3 against cb261f5, three runs of each in turn on a 32-core virtual machine that ran nothing else. Its host was shared: the wait for the host's CPUs
was 54 to 321 s a run, and 2,870 s in the second run of c9247a3. So CPU times vary twofold, and show no difference. All audits were clean.

| | c9247a3 | cb261f5 |
| --- | --- | --- |
| `scenario breach`: penalized | 20,000 each | 20,000 each |
| Blocks to the last penalty | 10; 12; 11 | 10; 10; 11 |
| The steady network: wake to paid p99, ms | 2,222; 2,461; 1,437 | 1,443; 1,442; 1,407 |
| Pay to saved p99, ms | 1,377; 1,485; 1,276 | 1,263; 1,275; 1,241 |
| Server CPU for a payment, ms | 5.9; 8.0; 6.6 | 5.3; 6.8; 3.6 |
| Bytes to files for a payment, kB | 29.6; 30.5; 30.4 | 31.3; 31.3; 31.6 |
| Towers' peak memory, MB | 374; 377; 384 | 416; 413; 414 |

So the larger records cost about 4% more bytes on disk, and towers a tenth more memory. The starved run of c9247a3 missed `breach`'s limit on other
transactions in the blocks. The storm, lossy links and saturation were not measured. Each bug's file has its costs in fees and availability.
