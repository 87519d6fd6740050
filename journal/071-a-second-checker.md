# A second checker

## Problem

The lab stages a run, writes its history and audits it. One wrong idea could cause a fault and hide it.

## Choice

`crates/check` was written from the manual, without reading the audit. It shares only the chain's block reader
with the product, and adds no dependency to the workspace. It has its own generator and its own model of outages.

| question | chosen | why |
| --- | --- | --- |
| Is a commitment revoked, and was it punished? | From the blocks: the vault's spend shows a secret, in the window, pays the victim's key, and nothing pays the thief's | The `penalized` lines come from the lab |
| Do the balances add up? | Also: `penalty` is negative only for a cheat, and `chain_fees` is at most what miners got on the money's way | The fleet works `penalty` out as the remainder, within bounds, so the sum alone proves little for a closed channel |
| What excuses a slow payment? | What the manual lists, counted by cause | An excuse that nobody sees can swallow a promise |
| When do the excusable faults come? | In the first 40 s or so | The rest of the run then excuses nothing |

## Is the history honest?

By reading: `saved`, `received`, `delivered` and `refunded` are written in one place, from the wallet's events.
Three things are the fleet's own. It writes `rejected` for a lost outbox, drops one repeat of each event after a
restore, and works out `penalty`. A `received` whose memo is not a number is dropped, which would show as a delivery
that nobody received.

By experiment: a build with faults planted in the product, on real processes. The lab's code was not touched.

| planted | the checker found |
| --- | --- |
| The wallet shows *received* twice, not at all, or one too high | `PaidTwice`, `DeliveredNotReceived`, `WrongPayeeOrAmount` |
| It shows a delivery as a refund, hides *saved*, or understates a fee | `ReceivedNotDelivered`, `ImpossibleLine`; both phones' `WrongBalance` |
| It ignores its letters | `NotPaidIn30s` |
| Towers broadcast nothing | `Unpunished` |
| No change, but all three of a relay's disks come back old | `SavedThenLost`, `WrongBalance` |

## What it cannot see

Secrecy, relays' own balances, and money that a wallet shows as pending for good after it has once been received:
the `balance` line counts it. The lab's `drain_gave_up` shows that last one, so read it too.

In the run with mute towers, the balance check passed: a claim lock's fee budget outweighed what the thief took.
Only the check of the blocks caught it.
