# Hellos wait in line

## Problem

Offered three times what it can carry, a relay should still deliver 90% of its saturation rate. `saturation` ran with every server on two cores, and its phones on six others.
At 2,000 payments a second it delivered 1,568. At 4,800 it delivered 498, and saved 39.

The profile was flat. Three times the payments come with three times the wakes, and each got a whole greeting, whether or not its claim could start before it slept again.

## Choice

A hello takes its place in the line for new work, by its mailbox's nearest expiry, and waits unanswered. After 3 s it is sent away.

| delivered a second, on a later build | 2,000 offered, one machine | 5,200 offered, two machines | missed at 5,200 |
| --- | --- | --- | --- |
| Every hello answered | 503 | 313 | 151 |
| Hellos in line | 742 | 374 | 61 |

**The target is missed.** One run each, and the phones were late too. That build, or those machines, had far less room than the first, so even 2,000 was an overload, and the saturation rate is not known.
A waiting hello still costs its handshake, its resends and a TCP connection. The next thing to try is to turn it away before the handshake.

## Two faults that the runs showed

- The payments missed were merchants', in both builds: fresh letters stood behind a stream of older ones. A claim that has waited 8 s is now next. That has a test, and has not been measured.
- The lab's probe for the leader waited in line too, so an overloaded relay's scripted faults were skipped. Strangers' hellos no longer wait.

While older letters fill the line, a phone with no mail gets no greeting, and so hears no outcome either.
