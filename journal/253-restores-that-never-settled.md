# Restores that never settled

Five seeds ended with a restored wallet that had its money and a working channel, but was not settled. The first guess,
a relay with no funds left, was wrong: every one of these wallets made its last payment.

| seeds | cause | fix |
| --- | --- | --- |
| 3018367, 3047940, 3041861, 3062837 | A restore found its relay silent, and resolved to move. A second restore found it back, and dropped the list of relays to forward from. The move stayed unconfirmed with no record to send, so no sync could ever finish | Dropping the list ends the move |
| 3001189 | A lost phone with a higher generation left a dead session at a relay that had never had it. Strangers leave no record, so the relay hung up on the next restore without the proof, for as long as that session stood | The proof also comes from the session |

For the second, the relay could instead have let any other generation take a stranger's session. Two living phones would then take
it from each other while both ask for a channel, which generations are there to prevent. With the proof, a wallet that is still
restoring counts on from it, as it does at a relay that has a record.

Each has a scripted test that failed before its fix. No check changed.
