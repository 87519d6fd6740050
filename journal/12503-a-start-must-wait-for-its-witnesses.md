# A start must wait for its witnesses

**Found by** an independent test, and by simulator seed 110113505. In the test, a relay restarted whole while the five other relays were down. Its towers were under half of its witnesses, so it served nobody.
In the seed, the simulator restarts both relays for a new directory while all towers are down, and a trunk lock falls due meanwhile. A real relay takes a directory with no restart, and would not have waited.

**Not mended, as each way out weakens [the rule](6410-one-witness-vouched-for-old-disks.md).** Take any set of witnesses that is under half. A relay goes on while that set is cut off, so its disks can be put back to the moment of the cut, and it can then restart with only that set up.
It then sees exactly what a relay with sound disks sees. So it cannot serve in one case and wait in the other.

| option | why not |
| --- | --- |
| All towers are enough | It is the rule today wherever towers are half of the witnesses, which is any network with more towers than relays. Elsewhere fewer stale witnesses would do for a refund of what was delivered |
| The same, and change nothing while no tower has the edition | That is sound, but an outage of the towers would then stop saving and refunds too, which is the commoner fault |
| Serve phones, and only hold refunds and closes back | A phone that shows its old state would spend the same money again |
| Keep a mark outside the disks, in memory that outlasts a process | It would help a restart of the processes and not a power cut, and is a second store to get right |

The entry in the known issues stays.
