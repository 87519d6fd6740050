# mimalloc, and the servers' build

A payment makes well over a thousand allocations at the servers, and other threads free many of them. Journal 2902 saw no gain from mimalloc in one
run that could not resolve 3%. So it was measured again, with `tools/measure/cpu_per_payment.py`: release builds of a807d320 with and without it,
at once on an otherwise idle machine of 32 cores, with data in memory and a fresh seed for each round. All audits were clean, and the waits were equal or shorter.

| shape | glibc, µs a payment | mimalloc | change |
| --- | --- | --- | --- |
| `steady` | 3,366; 3,510; 3,478 | 3,169; 3,285; 3,257 | −5.9; −6.4; −6.3% |
| `storm` | 3,637; 3,559; 3,600 | 3,293; 3,209; 3,252 | −9.4; −9.8; −9.6% |

It costs memory. At their peaks the 12 replicas took 35 MB more each, and the 8 towers 25 MB more when steady and 37 in the storm. Whether that grows with a
larger store was not measured. CPU is what runs out in the storm, so the program has it in every build. The phones' library keeps the system's allocator.

## Not done: a profile with fat LTO

`tools/build-for-servers.sh` was changed to use the profile `servers` and to train on a storm. It had not ended after 30 minutes on 32 cores, beside two other
builds, and its output was lost, so it is not known whether it was building or hung. That change is not on main.
Thin LTO for only the first build is no way out: `-Clto=thin` in the flags fails for libraries, and another profile is likely to rename every function.
