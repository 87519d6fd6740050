# A review of what was called impossible

An independent review tried to break each argument, at 0035af50. Refusing, or saying "not known yet", counts as a fix.
Two fixes were tried, and are marked *ran*. All else is from reading. No fix is committed here. K numbers are those of the design review of 0.7.0. Paths are under `crates/`.

## Fails

| Claim | Why it fails | Smallest fix | Format or protocol | Right label |
| --- | --- | --- | --- | --- |
| A relay cannot take the note off a signature (6101) | It can send its revocation with its commitment. The update is then over before the phone's reply leaves, so that gets no note and no receipts. Only sums then show a hidden payment, and its id can be paid again. | In `outcome_of` (`channel/src/channel.rs`), refuse a revocation until this side has signed. *Ran:* the channel took such a step. With the check it does not, and its tests pass. The wallet's part was only read. | No | A new bug |
| A decimal comma must pay a wrong wage (6503) | The two files are equal, but the sound one need not be paid. Both can be refused until the payer gives a total or quotes. | In `serve/src/sheet/slips.rs`, let `may_be_split` and `may_end_count` ask for no further sign. *Ran:* both expected failures end. Three tests of sound files fail, as most payrolls with days after the amount then need a total. | No | Rejected, if that is too dear |
| A replica that was cut off cannot stand in for a pair's member (K21) | A survivor that never restarted has every commit. Only a fence is missing. | Store a higher epoch at a quorum of towers first. A replica reads that before it recovers from one other. `replica/src/machine/pair.rs` and `recovery.rs`. It changes consensus, so model it first. | Both | Untried |
| Two wait if one restarts just after the third falls silent (K22) | It holds if the leader restarts and its disk may be old. The row's test restarts a follower. The leader then only needs to know that no later term has committed. | The same fence, for each term. | Both | Untried; impossible for the leader |
| A payee must wait while the link between two relays is out (K43) | Both relays run, and 38 others may reach both. | Carry the sealed link through a third relay. | Protocol | Untried for the link |
| Either relay can withhold a bound note (K75) | It holds for the buyer's relay. A trader can leave her own, if that has no lock yet. | Move when an accepted note nears its cutoff unpaid, as held payments follow a move. It costs a close. Not traced for notes. | Probably no | Untried for her own relay |
| A restore must change past statements (K12) | It holds for what never left the phone. History that was let go did reach the diary. A statement can also say that it does not know. | In `wallet/src/phone/statement/mod.rs`, refuse or mark days from before the restored history. Or keep each day's totals in each chapter. | One stored date, or a new entry | Impossible; untried |
| A restored trader must take a second payment for an order (K14) | The row's test passes since 4105, and `order` can say `unknown`. But collecting ignores the wallet's doubt. | In `wallet/src/handlers/selling.rs`, let payments for an unknown order wait for `allow-orders`. That delays honest first payments. | No | Partial |
| A payment must end as *elsewhere* after an exit (K10) | The payee's relay knows, unless it is the dead one (2422). Another row calls this untried. The other cases hold, and *elsewhere* is honest there. | Ask the payee's relay. | Both | Impossible; untried |
| An old file must forfeit by `close --unchecked` (K108) | This release publishes the state, and could refuse. The money would then stay locked if the relay is gone. | Refuse in `wallet/src/handlers/overruling.rs`. Not advised. | No | Rejected; impossible for an old program |
| An old relay can keep a moved payee's locks (K92) | A second lock beside the first could be paid too. But a lock lasts until the expiry only by choice. | Time trunk locks from the release (`wire/src/deadlines.rs`). A payee that sleeps in mid-claim would then lose its channel sooner. Not advised. | Protocol | Rejected |
| A sleeper cannot learn of new servers or keys (K19, K59, K94) | The chain can tell it. It holds only for a phone that cannot reach the true chain. | Done in 6411. The row's case of a restore with an old directory needs a new look. | Done | Partial |
| A phone with no diary pays old ids again (K107) | The history is gone, but the wallet can refuse. | Done, by the doubt `NoDiary`. | Done | Partial |

## Holds for a narrower case

| Claim | Where it holds | The rest |
| --- | --- | --- |
| A late tower cannot tell a colluder from an honest holder (6001) | With today's messages, and always if two honest holders both stop. | Let towers open a reveal only against three signed acknowledgements. A late tower then gives its share only if it has those or is shown them, and a lone honest holder never is. A phone must hand them in before it reveals directly. That is a new protocol in `tower/src/repair`, with one more round trip for each claim. The label stays partial. |
| A refund is late while its relay is wholly down (K116) | In old channels, and for a sleeping payer, as closing for it would be a mass close. | A payer that is awake could close in time if holds timed out at the expiry. The cutoff would come about two penalty windows sooner. That part is rejected. |
| A payee waits while its channel closes, or its towers are out (K43) | With no block space, or no group in reach. It also holds if the chain or the payer's relay is out. | The test's flood is at 100 times the usual fee, which is a price. Other groups could also be used. Those parts are untried. |
| Two slow disks make payees wait 52 s (K41) | Each commit waits for one slow fsync. | That is 3.5 s. Nothing shows that a payment needs fifteen in a row, or that the fast replica would lead no better. That part is untried. |
| An offline phone has no other clock (K13, K20) | If it was switched off, and has had no coverage since. | The time since boot shows a correction. After a sync, the chain's height tells a slow clock from a fast one. The labels stay. |
| Backlogs do not fit the link (K51, K53) | For backlogs whose bytes alone take 30 s. | It does not cover 60 payments in 31 s. The labels stay. |
| No protocol acts without block space (K119, K131, K63) | For a flood that outbids everybody, and more breaches than slots. | A last rung at 360 times is a choice. So is taking more trunk locks than can time out. |
| Some depth must count as final (K126 to K128, K134 to K136) | For the losses. | Two blocks are deep by choice. Late amends and a late top-up do not follow from it, and their rows do not say so. |
| Lost copies are not a crash (K122 to K124, K132) | For data whose every copy is gone. | Otherwise it only sets the scope. K124 and K132 have since been narrowed. In K122 the loss stands, but the payer could be told *elsewhere*. |
| A relay must know its channels (K96) | For balances and amounts. | Linking by hash is untried, as its row says. |
| The payee has breached (K80). It is the price of an exit (K130) | As reasons to reject a fix. | Neither is a proof. No row says that a relay which is down for 36 hours loses its summoned channels. |

## Holds

| Claim | Why |
| --- | --- |
| The note leaks no nonce and repeats none (6101) | The nonce is a hash of the masked key, the public key and the message. No joint or adaptor signature uses it. |
| A relay cannot read, forge or move a note (6101) | Each takes the phone's key. It can only choose among the notes given for one state. It sees that a note has changed, and the receipts show which payments have no page. |
| A payer's relay can ignore a forwarding record (K93) | Only it can lock the money, and the payer is refunded. So this half of the row is impossible, not partial. The argument does not cover the other half, a closed trunk from before 0.4.0. |
| What only a lost, offline phone knew is gone (K6, K8) | Nothing else has it. An honest buyer still has the sale, as the row says. |
| An open note can be spent twice (K74) | Each offline trader sees what she would see in an honest sale. Her cap of 0 is the refusal. |
| A lying relay can pay a refunded payment at its own cost (K125) | It can give its money away. |
| No quote tells a feigned flood from a real one (K69) | The offers are the same until the block is mined. |
| Cycling needs a chain that forgets (K65, K67, K68, K104) | Only a test's switch turns that on. This sets the scope, and the rows rightly do not say impossible. |
| An old release signed it, or never wrote it down (K103, K106, K109, K110, K114) | Nobody can take a signature or a secret back, or get an exit from a relay that refuses. |
| Promise 4 covers only what a running tower acknowledged (K133) | Those are the brief's words. |
