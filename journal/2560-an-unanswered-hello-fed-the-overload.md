# An unanswered hello fed the overload

## Problem

At full size, 0.6.2 missed the 30 s for a quarter of its payments. To see why, 19,000 phones of two relays woke in a storm while one relay's three replicas shared a core.

| each second | calm | in the storm |
| --- | --- | --- |
| TCP connections opened | 0 | 10,000 to 21,000 |
| Datagrams sent by all | 2,800 | 25,000 to 53,000 |
| Of the core, for the two followers | 8% | 26 to 44% |

The kernel took 56% of the relay's CPU. In a second run, with under half of that core, the relay paid its phones 0 to 80 payments a second.

[353](353-hellos-wait-in-line.md) let a hello wait unanswered. Its phone then repeats it to all three replicas, dials them by TCP, and asks the followers again every 250 ms.
After 3 s it was sent away, and came back with a new handshake. So the cost grew with the line. That made every turn slow, and a slow turn started nothing.
No link between relays went down in the traced run.

## Choice

- A hello that must wait is answered at once with `Busy`, and keeps its connection. A time to dial again would cost a second handshake, and needs a guess of the
  relay's speed. So `ComeBack` is only for a full lobby. A phone has one seat, which its latest hello takes.
- A slow turn lowers the rate of starts, and no longer stops them. The hold of 3 s is deleted.
- A busy relay tells its sessions so, and answers a peer's dial without a commit. A busy leader that has just been cut off can therefore win dials until it steps down.
- A claim, a funding or a close passes the line, however far its deadline is.
- An idle link reaches its pause of 20 s after two pings.

That was not enough: while the phones arrived, the relay paid 180 a second, and 8,900 TCP connections were still opened. It answered about 100 of 1,170 hello datagrams a second with `Busy`.
By reading, only four handshakes could be with the helper threads, and each place came free only in the next pass over the tasks. Three changes were made together, so their shares
are not known: 256 places, 1,024 reads in a pass in place of 128, and a notice `Heard`, which needs no cryptography and makes a dial rest for 3 s.

## Results

`tools/promises/overload.py` offers three times the best rate for 10 s. Its one ramp found 840 a second; the runs at 800 and 900 were given that figure.
The machine's load was 20 to 350, so the core's speed varied, which is how a run keeps over 100%. The best 5 s of any run had 1,276 a second.

| | best rate | kept, while there was a backlog | missed | backlog ended at | p99 from 10 s later |
| --- | --- | --- | --- | --- | --- |
| Before | 900; 840; 840 | 48; 44; 27% | 18,412; 17,578; 23,213 | Not in 75 s | |
| `Busy`, without the three changes | 800 | 90% | 219 | 53 s | 1,410 ms |
| With them | 900; 840; 840 | 96; 125; 106% | 0 | 50; 39; 45 s | 1,394; 1,427; 1,412 ms |

## Open

- **While the phones still arrive, it keeps only about 60 to 95%,** as it shakes hands with all of them. A threefold load that never ends would miss the 90%.
- The other relay's payees wait 250 ms longer for its own payers' payments, before and after: a batch waits up to 300 ms for the busy relay's locks.
- A link between relays is still dropped after a second with no byte.
- A phone that wakes only to leave on friendly terms waits in line, as its hello does not say so.
- The trial has no new payments, and its links are of frames.

## Tests

`phones_that_are_sent_away_dial_again` went with the dismissal after 3 s. `a_phone_in_line_dials_once_and_sends_no_ping`, `is_told_to_come_back` and `is_first_once_it_is_overdue` guard its promise.
`whose_turns_are_all_slow` now gives the relay `SlowTurn`, as the driver does.
