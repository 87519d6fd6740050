# One file writes a channel

## The problem

In 0.2.0 a channel's revocation secrets followed from the words, so every copy of a wallet could revoke. Copies took turns on the
link, and asked two groups of towers before they published. That made a forfeit rare and no more: 6 channels in 20,000 seeds. Scripted
tests then showed five losses that needed no luck. A relay rolled a restored wallet back by filling two groups' quotas. One tower
froze a wallet with a made-up state. An old file, and a restored wallet, each revoked a close that another copy had published. And
pongs alone held `close` back, since it waited for a welcome.

All five come from asking others whether this copy is the newest.

## Options

| option | result |
| --- | --- |
| Better turn-taking, more towers asked | Rejected. Whoever is asked can lie or be silent, and a close cannot wait for ever. |
| A fixed mark in the keystore, or a counter | An exhaustive search on paper broke both: an old file put back on its own phone matches the first, and a crash between two writes lets two files match the second. |
| A random seed in one file, a rolling mark, and restore by closing | Built. No forfeit is excused in the simulator any more. |

## How a restore asks for the close

The plan was a message, `Retire(tag)`, signed with the identity key. Writing it out showed four gaps.

- The old phone can update between the backup and the message, so the backup describes a state that is never published.
- Its splice can confirm, and the new channel has another tag.
- A phone that is two restores behind is shown a tag that it never had.
- Both phones keep taking the relay's one session from each other, and two restored wallets retire each other's channels in turn.

A *generation* in every hello closes all four. The relay stops the channel before it makes the backup. It lists the fundings that
stood at that moment, and closes each if it confirms. An earlier generation gets the proof and no session. A replayed hello has a
number that the relay knows already, so it closes nothing. A MAC under the words serves as well as a signature, since only a holder of
the words has to check it, and it does not show the identity key to 40 relays. It costs one byte in a hello, or 23 after a restore.

The number is the clock, or one more than any that a relay shows during the restore. If an earlier restore's clock was ahead and its
relay is silent, the later wallet turns read-only when that relay returns. A second restore ends that, and nothing is lost.

The count of moves in forwarding records has the same trouble when the relay that knows it is dead. Asking every relay by identity key
would have let each try that key on its spare keys, so the count takes the clock too, in minutes.

## The handover

The new phone could have taken its channel from the relay's backup, for one code and no file. It would then have had to trust the relay
for its payments, and would have had no history or outbox. So the old phone seals an estate. Two writers cannot arise, as the old phone
never has the seed, and the new one drops its waiting role in the write that stores the account.

## What failed

- The mark first rolled only when the account changed. A rejection changes only a payment, so an old file could offer again what its
  user had been told was unpaid.
- A file's first write has no old mark, so it matches any empty keystore. For a phone that awaits a handover that file holds the
  seed. The wallet now writes again at once.
- The relay is given the last secret of a spliced channel, and could send that back as proof of a later copy. 0.2.0 froze on it.
- A restored wallet opened an empty channel while the close was one block deep, and then paid 700 to deposit its own balance.
- A second backup brought back payments that had ended since the first, into a close that was no longer followed.
- A restored wallet takes an old backup's state for live. When towers punished that state it had stopped watching, and missed the
  payout. It now watches the vault for the whole window.
- A relay that named a high index drew the wallet to itself. Only a channel proves an index.
