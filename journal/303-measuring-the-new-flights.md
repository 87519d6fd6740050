# What the new flights gained, and what decides the tail now

**Problem.** The simulator showed three round trips. The first run on real packets had a median of 4.2.

## The first answer is short

An unproven address gets three times its bytes: about 2,150. That is twelve letters and their draft. In that run most payees had 30.

| Option | Result |
| --- | --- |
| Show only twelve letters in the greeting | 37% of payments take a fourth round trip, if 60,000 phones wake hourly at 300 payments a second |
| The draft first, at 32 bytes a payment, and 36 letters after the welcome | Broke promise 3 at 8 kbit/s: 40 payments took 36 s, and an 18 s wake collected none |
| The same, with twelve for a phone whose last link was slow | The first wake on a slow link still fails |
| **The draft first, and 20 letters** | Chosen. Above 20 the claim record is padded to 4 kB, which was most of the cost |

## Merchants are the p99

Their naps are 1.2% of the headline's payments, so the p99 is theirs whatever waking phones do. Waking phones have a p99 of 1,057 ms with no
loss, and merchants 1,366. A merchant whose last signature was lost at the nap needs four round trips. Only the reveal itself, in the hello, would
make that three, and it does not fit a datagram.

## Runs

| Run | Load | Wake to paid p99, ms |
| --- | --- | --- |
| 20,000 phones, 100 a second, beats of 8 ms; the same at 3.5% loss | about 50 | 995; 1,402 |
| `lossy`, beside a headline run and a build | 123 | 2,978 with no loss. Discarded: lag 429 ms |
| `lossy`, idle | 8 | 1,181; 1,686 at 3.5% |
| `headline --scale 0.25 --seconds 120` | 74 | 2,610; 4,186 in the peak, 1,540 after it |

The beats of 14 ms ([343](343-beats-and-idle-writes.md)) took about 75 ms of the margin. With them the lossless row misses by 31.

**Costs that rose.** At saturation a payment took 3.0 ms against 0.3.0's 2.0, one run each at a load of 135. The profile is flat: zstd 6%, the
map of unsaved changes 4%. By count, a claim now writes its channel once more, and a merchant on a 50 ms link updates twice as often. We put the headline
run's 9.6 ms down to a busy machine, wrongly: on an idle one, in turn with 0.2.0, relays took 1.8 times the CPU, and the p99 was 2,374 ms against 2,125. The steady
runs, on which the work was tuned, show neither. Phones' bytes doubled, by padding and copies.

**Not run:** anything between separate machines on the final code, and the headline at full size or with loss.

## The sweep

Thirteen of 100,000 seeds failed on eb5e7c1. Five were payments delivered past the cutoff. Two of those were traced to a relay's late height
([300](300-three-exchanges.md)), and two more pass since that fix. The fifth, 30056779, is open: the relay was down over the cutoff, and the lock that it had
taken in advance, for a payee that had spoken in time, was still there at the next wake. We think that its trunk had closed, so that it could not go back.
Refusing it needs a stored mark of which locks were released. Journal 361 has the other eight.
