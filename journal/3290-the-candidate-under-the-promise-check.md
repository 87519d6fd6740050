# The candidate under the promise check

The whole check ran on 26fe45c5 with seed 660317, and with a64d8685 as the old release. It took 24.5 minutes on a busy machine, and found all 111 planted lies.
57 cases had only the docs' excuse, and 11 had none:

| cases | promise | cause |
| --- | --- | --- |
| 9 | P1, P40, P44 | All towers were dead for 6 s while a trader's `refund` ran. It then collected five sales and ended, and her phone was lost. The restored wallet had all the money, and no line for them. By the code, her pages were still paused after four failures. |
| 1 | P3 | A backlog at 8 kbit/s took 30.8 s, which is a known issue. |
| 1 | P29 | A wallet had no invoice at the upgrade, and the two releases word that error differently. The check compares the words. |

## A diary that comes late

1. A buyer runs `pay --from-purse --id 7` and `sync`, and the trader collects.
2. He restores while the towers are dead, and syncs once they are back.
3. He refills his purse and repeats the `pay`. The trader is paid twice.

The relay's backup has each note as it was locked, with no sale and no date. The restored wallet writes that into its own volume, which then replaces the lost phone's line when the diary is read.
That is also why a note that was delivered meanwhile got no second line, as had been suspected.

## What held

Each scene ran on real processes, with commands killed.

- Three restores in a row on three days, with and without backups, and in mid-close. Only a sale that was never synced changed a past day.
- `sync` and `leave` after a close, with the claim killed at each of 13 steps.
- `leave`, a handover and a drain with accepted tickets, open notes and bound notes, and two buyers for one order.
- A token's limits on payments in notes, with 12 callers at once and the daemon killed.

By the code, a payment that is *elsewhere* and that a restore of the same file then proves should count twice on its day. No scene reached that state, as the old file always learned the delivery.

## The check's rule for P20

It is right not to judge the history of a restore that 0.6.2 finished, as no program of this release took part. One that 0.7.0 finishes is still judged.
The excuse beside it is a little wide: `was_old` is read before the last sync, which may be the first with 0.7.0. No case of this run used it.
