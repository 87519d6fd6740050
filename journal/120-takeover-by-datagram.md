# Telling idle phones of a takeover

## Problem

When a leader hung, a payee that had been idle waited 6.4 s for its next payment, until its 8 s ping went unanswered.
The target is 2 s.

## Options

Only the last was built. Bytes are on paper, with IPv4 headers.

| option | for an idle phone | for the servers |
| --- | --- | --- |
| Ping every second | 170 bytes a second, and a radio that never rests | 400,000 pings a second in a storm |
| A standby TCP connection at a follower | A handshake, and then little | A second socket for each phone, at both ends. Followers would also have to learn of elections that they lose. |
| Keep the sockets of the first dial's race | Nothing more | Three sockets for each phone: 1.2 million in a storm |
| **A token at each follower, by UDP** | 40 bytes to each every 25 s | A map entry, and no socket |

The winner of the election sends its tokens back once it serves, so the phone's dial succeeds at once. The news ends
the connection without a probe, which would have cost another 650 ms. It lives in the link layer: the wallet sees an
ordinary close.

- **Receipts.** Without them, a token sent to a replica that was down would be missing for 25 s, and that replica is
  often the next leader.
- **A leader takes no tokens.** One that wakes from a hang still believes that it leads, and would throw out its
  successor's phones.
- Every answer is as long as its question, so the port amplifies nothing, except for the three copies of the news.

## Result

`leader-paused`, one run at a load of 83: the idle merchant waited 1.37 s, and nobody over 1.87 s.

Where UDP does not pass, the wait is still that for the next ping.
