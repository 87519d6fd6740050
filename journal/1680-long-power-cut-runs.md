# The power-cut rig's long runs, before 0.6.2

Every long run of `tools/powercut/README.md`, once each, on 3aa616f2. **All exited with 0**, and none was left out.
STORE and REAL were test builds, and the last four rows used a release build. Seeds were the default, 0.
At most four ran at a time, on a shared 32-core machine whose load was 8 to 49 at their starts and ends.

| run | size | result | s |
| --- | --- | --- | --- |
| `torture.py store` | 1,500 lives | 1,500 cuts, 75,387 acknowledgements | 135 |
| `… --kills 0.5` | 1,200 lives | 603 cuts, 64,215 acknowledgements | 106 |
| `… --errors 0.5` | 1,200 lives | 1,200 cuts, 573 errors, 42,045 acknowledgements | 95 |
| `… --strict` | 1,200 lives | 1,200 cuts, 55,379 acknowledgements | 113 |
| `… --kills 0.5 --errors 0.5` | 1,200 lives | 605 cuts, 596 errors, 40,467 acknowledgements | 107 |
| `… --kills 0.5 --strict` | 1,200 lives | 603 cuts, 60,747 acknowledgements | 125 |
| `torture.py relay` | 400 lives | 400 cuts, 16,324 acknowledgements | 351 |
| `… --renew 3 --old 0.3.0.tar.xz` | 200 lives | 200 cuts, 6,835 acknowledgements | 225 |
| `cases.py first_start REAL` | 600 places | Every start was sound | 219 |
| `slow-refill.sh`, timed | fsyncs of 200 ms | Refilled in 63 s with no election, though the machine was not quiet (load 9 to 17) | 72 |
| `network.sh` | 1,500 phones, 100 s | 70 cuts, each with unsynced pages. A clean audit, no damaged store, and 200 of 200 breaches penalized. Of 17,892 payments, 547 were refunded, 181 rejected and none missed | 120 |
| `hung-leader.sh` | 500 phones, a hang of 50 s | Another replica led within 6 s. A clean audit. Of 4,486 payments, 50 were refunded and none missed | 77 |
| `new-wallet.sh` | One strict cut | It opens, and is no copy | 2 |
| `new-network.sh` | Two strict cuts | Both open | 2 |

The reasons for the refunds and rejections were not traced. Later commits were not run.
