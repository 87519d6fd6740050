# A lost phone and two lost disks

**Problem.** If two of a relay's disks were lost, and a phone with no diary too, the channel's money stayed locked. The known issue also said that a wallet with a diary needed the relay to be abandoned. A test shows that it does not.

**Causes.** The relay waited for the file `go-on` even once it was abandoned, so it had no leader. And a halted relay gave no backup, though the third disk had the channel.

**Fix.** An abandoned relay goes on from its last disk by itself, as it trusts no record anyway. A halted relay gives a restoring phone its channel, with no payments.
The exit is the same in every state, so that is enough to summon. The state's signatures are ones that the phone has had before.

| Option | Why not |
| --- | --- |
| An ordinary backup, marked as cut | The wallet would count the relay as having answered, and one with a sound diary would doubt its ids. So the wallet takes only a channel that it lacks, and keeps its doubts |
| The abandoned relay publishes every channel after some weeks | It forfeits its side to each sleeper whose state has moved on |
| The exit's signatures in the funding's witness | It would need no disk at all, but takes a new kind of channel, and a way to find a funding by the words alone |

**Left.** The money stays locked if the diary is lost and no disk of the relay has the channel. Nobody then knows its keys and its funding.

**Test.** `its_phone_and_two_of_its_relays_disks_are_lost` was an expected failure.
