# A refused move, and two leftovers of swapped splices

Six of 100,000 seeds failed, all with deep reorgs. Each cause has a scripted test that failed before its fix. With
the fixes on the commit that they failed on, all six pass. No check was changed.

## A forwarding record from a stranger (4046241, 4058032, 4068958, 4089036)

A phone sends its forwarding records with its signature on the new channel. If the coin that the relay had offered
has just been spent or undone, the relay refuses that signature and never enrols the phone. It then took the record
behind it for a violation. The first guess, the changes for reorgs that swap a splice and a close, was wrong: a
plain block does it too.

| Option | Verdict |
| --- | --- |
| Send the record after the relay's signature | A phone lost in between would have a channel that nobody has heard of. |
| Keep a stranger's record | Anyone could fill every relay's log for nothing. |
| Drop it unanswered, and send it again with the next signature | Chosen. A session's 32 fruitless messages still bound it. |

The test at first passed without the wallet's half, as a visit to the old relay began a new session after the
refusal. It now has two refusals.

## An honest relay was shunned (4031886)

When a splice is void, the relay must publish the old channel, whose last state is revoked. The wallet took that for
cheating and never asked the relay again. The other three were draining or retired, so it stayed without a channel.
The last state of a channel that a reorg has brought back no longer counts against its relay. Any earlier state still
does, and the wallet still waits for its penalty before it opens again.

## A relay kept a closed channel (4062829)

A phone's breach was punished, and it moved. A reorg then let its signed splice win, so its old relay had an open
channel for it again. The phone's visit named none, so the relay took it for an old copy and ignored its word that
seven refunds were shown. The phone closed the splice and never came back, and the relay would have kept the channel
for 60 days. Believing such a visitor would let an old copy wipe news, so instead the wallet visits once more when
any close that a reorg has touched is done.
