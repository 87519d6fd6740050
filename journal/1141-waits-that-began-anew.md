# Waits that began anew at each wake

Found by a tester of the core, with [1140](1140-a-splice-with-a-void-coin.md). The deposit was found by reading every wait of the wallet.

**How it showed.** A phone whose wakes were under 60 s never closed over a stuck splice. Likewise under 12 s it never cancelled a stuck funding. On a slow link, with wakes of up to 30 s, a letter that could not be claimed held a deposit up until it expired.

**Cause.** Each count lived in the coverage.

**Fix.** All three add up in the stored time that the wallet has waited for its next channel, which so far counted only a relay that gave none. The waits exclude each other, and signing a funding starts the sum again. A block with no room now pauses the count, where it ended it. Letters count only while no update is under way, and each update starts their sum again.

**Tests.** `though_every_wake_is_short`, two; `does_not_hold_a_deposit_up_in_every_wake`.

**Cost.** A write for each block that leaves a funding out, and for each of those 30 seconds. Once they are over, a new letter may wait for the deposit's splice. The format is the same.

**Left, by reading.** These still start again. Each fits in the 30 s of a usual wake.

| Wait | Why |
| --- | --- |
| 5 blocks for a settlement | A sum would close the channel of a slow phone whose wakes are too short to hear it |
| 20 s before a phone that hears no tower reads the chain | It only looks. The look after 12 failed dials can take longer, and this covers it |
| 20 s for a restore that no relay knows, 10 s for an earlier relay that is silent, 3 s for a relay's word before a close | The answer needs that long in one piece |
