# Two copies at once

## Problem

The simulator's copies of a wallet took turns. I gave a phone a *twin*: a second handset, from the file or the words,
which wakes, pays, withdraws, leaves and closes beside the first. Runs also add, drain and retire relays now.

## What it found

In about 25,000 seeds over several commits:

| fault | fix |
| --- | --- |
| One copy closed, the other revoked that state before it confirmed, and the relay took the channel | Below |
| Two copies funded a channel each at one relay, which then backed up only one (found by reading) | The relay closes the second |
| A restored wallet was refused for ever, as the lost phone had opened a channel after the backup | It asks that relay again, and takes the channel up |
| An old copy opened an empty channel elsewhere, and drew payments to it (found by reading) | A payout that another has spent proves its age |
| One copy refused a claim and the other revealed it, and the restored wallet believed the refusal | A preimage outweighs the receipt |
| A retired relay closed a channel whose splice was in a block, and waited for ever | It waits for the splice |
| A restored payee dropped a published claim lock, as its neighbour had timed out | Each lock is judged alone on chain |
| A verdict came after the phone's last visit to its old relay | The greeting says that one is to come |

## Taking turns

Each hello displaces the session before it, and a wallet dialled again after 100 ms. A payment still got through in the
scripted cases, but an idle copy had 99 sessions in a minute. So the relay now says *displaced*, and the wallet waits 4 to 8 s.

That made things worse at first. A copy that was displaced in mid-claim waited for longer than the five blocks after
which it closes over a stall. In two of 16,000 seeds the other copy then revoked the state. Not closing once
displaced would be simplest, but a relay could then switch that defence off
([051](051-defences-that-the-relay-could-switch-off.md)). Instead:

- A copy in mid-claim waits under a second, and one that is out of date never dials.
- The towers are asked again two round trips before a close over a stall. Their answer used to be two blocks old.
- A closing wallet tells its relay, which stops all updates. If it is then lost, the restored one has the relay publish.
- After a sleep, a wallet waits for its relay's word, or 3 s, before it publishes what it had resolved to.

## What stays

If the relay is out of the closing copy's reach and within the other's, nothing stops the revocation. Only asking the
towers before every revocation would, at a round trip for each update. The simulator counts these forfeits.
Its R8 check now allows a twin's revocation within one block of the decision to close.
