# What diaries cost a tower

[2680](2680-what-0.7.0-costs.md) found towers at 2.5 times the CPU of 0.6.2, and guessed at the causes. The aim was to get below 0.6.2.
**That is missed: they now take 1.27 times its CPU, and 1.24 times its memory.**

## The profile

`perf record` ran on three towers, under a quarter of that entry's load, on a busy machine. A tower had about three pages for each record.
Neither the two-tower claim records nor the larger penalty records stood out.

| | share of the samples |
| --- | --- |
| Checking signatures, mostly those of pages | 24% |
| The map of unsaved changes, and the allocator | About 25% |
| Saves, which 0.6.2 never reached in that minute | 10% |
| Compressing the log | 6% |

## Not checking a page's signature

| option | verdict |
| --- | --- |
| Check only when a page is read, or lets others go | A relay could take a page's place at one tower, which would then never copy the true one (R14) |
| A MAC for each tower, under the writer's X25519 key | Nothing tied that key to the diary. It needs a signed binding, and 25 more bytes on the phone's link |
| **One Ed25519 key, converted to X25519, and a MAC of 8 bytes for each tower** | The name is the binding. A page is 7 bytes shorter |

A page without a good MAC has its signature checked as before, and so has every copy. A phone can now store a badly signed page in its own diary, which harms only its own restore.

A tower also kept its latest 4,096 diaries' rows in memory, and a small store saves at 6 MiB in place of 24. The first form of that also cut what a tower without descriptors could hold,
and `a_tower_that_is_out_of_descriptors_goes_on_acknowledging_past_a_save` caught it. These three were timed only together: 12.6 s fell to 8.8 s in one small run each, beside 5.2 and 5.8 s for 0.6.2.

## The result

This is the workload of 2680, three times each in turn, on an idle machine of 32 AMD EPYC cores. Every audit was clean. a20e11d9 also has the cheaper log and map of 2a4a2f21.

| all twelve towers | a64d8685 (0.6.2) | in 2680 | a20e11d9 |
| --- | --- | --- | --- |
| CPU, s | 17.9; 17.4; 17.4 | 43.7; 41.6; 44.5 | 22.7; 22.1; 20.9 |
| Peak memory, MB | 408; 407; 409 | 802; 789; 801 | 507; 510; 504 |
| Disk space | 213; 211; 212 MiB | 805; 886; 805 MB | 562; 569; 562 MiB |

The cache of rows was removed after these runs, as it hid the diaries that the simulator erases from a running tower's store. That was not timed; lookups were about 3% of the first profile.

Each tower ended with 23 MB of diaries and 9 MB of records, so the diaries alone exceed all of 0.6.2's space. What is left follows the number of pages, which only the wallet can lower.

## Strangers' pages

An opening's page counted as unearned, so free pages could stop every opening. A signed funding ties up one of the relay's coins, and now earns the room for its page.
Letting unearned diaries expire was rejected: only a relay says what is earned, so a lying one could have a sleeping phone's exit dropped.
