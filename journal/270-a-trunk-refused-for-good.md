# A trunk that was refused for good, and a design for the lock that cannot follow

Three fresh seeds missed promise 3 on 151354d.

| Seed | Cause |
| --- | --- |
| 10005447 | The kind that [254](254-races-at-an-opening.md) left. The trunk closes at block 30 with both locks, and the payee moves at 73 |
| 10012633 | The same. The trunk closes at block 60 with both locks, and the payee moves at 65 |
| 10090667 | New: two relays never got a trunk |

## The same coins, the same trunk (10090667)

The guest died as the host sent `Fund`. The host keeps the record of a funding that it has signed, as the
guest might complete it, and frees its coin after 30 blocks. The guest came back later than that, with
nothing stored. Both choose coins by a fixed rule and derive their keys from them, so they drafted the very
funding that the host had on record. The host refused it, and no trunk opened before the run ended, 739 refusals later.

The first script passed without a fix: the guest halves its cap after three refusals, which makes another funding.
In the seed the host held a large payment, and so refused the smaller caps too. The test now allows no refusal.

The host now keeps those coins reserved while it drafts again, and so takes others. That is what it already
did within the first 30 blocks. Its records of trunks are bounded, so the tries are too. A host with no
other coins still refuses, until its purse changes.

| Option | Why not |
| --- | --- |
| Delete the abandoned record | The guest may hold the host's signature, and confirm the funding |
| Send the old `Fund` again | It needs a second way through the opening, and an abandoned record brought back |
| Keep the coin reserved | A peer that never signs could tie up the purse |

## A design for a moved payee behind a closed trunk's lock

On paper only: it is not built, and nobody has attacked it.

A is the payer's relay, B the payee's old relay and C its new one. A's lock to B is on chain. If A also
forwards to C, B can learn the preimage, and A pays twice. So B must first cancel the lock's worth with a
*counter-lock*: the same hash and amount, from B to A, on a live trunk.

1. A has a forwarding record for a payment whose lock is in a final commitment, and asks B for a counter-lock.
2. B agrees only if it has no claim lock for the payment, live or on chain, and no preimage. It records
   that it will never propose one, and then offers the counter-lock (R7).
3. The counter-lock times out later than the published lock, by enough for A to see a last-block claim
   become final and to claim in turn. B's loss is covered too: A can take the counter-lock only by showing
   the preimage, so B must accept it only while it can still claim on chain, or be repaid as in R3.
4. Once it is irrevocable, A's record goes back to `Held` and follows as usual. The old pair moves to a
   record of its own, so that the old lock's timeout sets no debt and decides no outcome.
5. If the preimage comes out, A settles the counter-lock and B claims on chain. If not, both time out.

Step 3 is the weak point. A may hold the preimage back until B's lock has timed out, and then take the
counter-lock. Locks in both directions cannot each outlast the other, so one relay bears that risk, as B does
today under R3. No phone does.

A *joint spend* has no such gap, and is the one to build first. After step 2's promise, B signs a spend of the
published lock back to A. A treats the lock as `Absent` once that spend is final, and `call_attempt_off` then
makes the payment follow. If B's claim wins the race instead, the payment is delivered. Nothing is trusted, it
needs no live trunk, which a retired B may lack, and it adds about 3 blocks. It needs:

- a script path that both relays can sign before the timeout. Today's lock has none, so it takes a new kind of trunk;
- one peer message with B's signature, repeated on each link, and B's promise stored in its `Mail`, a new format;
- `closing/resolving.rs` to tell that spend from a timeout, which would set `owes_peer`, and to reopen it on a reorg;
- tests: the `known_limit` one reversed, B claiming in the race, a crash at each write, and a reorg of the spend.

Either way B must be running. Behind a dead B the payment still waits for its expiry.
