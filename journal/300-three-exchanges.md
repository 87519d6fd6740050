# Paid in three exchanges: locks in advance, and drafts that nobody has signed

**Partly overturned** by [440](440-no-locks-in-advance.md).

**Problem.** Wake to paid was five round trips: TCP, hello, releases, signatures, reveal. Datagrams remove the first. One of the other
four had to go, with no rule weakened. A busy merchant took up to six.

The reveal is safe only once the relay has revoked the state without the lock. The relay can revoke only once it holds the phone's
signature on the next. So either the phone signs in its second flight, or the revocation and the reveal cross.

## Options

| | Idea | Outcome |
| --- | --- | --- |
| A | The revocation and the reveal cross. Towers give their shares only when the relay shows them its secret | Broken on paper |
| B | The greeting has a draft, made before the trunk locks. The phone signs it with its releases | Not built |
| C | The relay gets trunk locks at the hello, without tokens, and drafts only what is locked | Built |

**A** was the first choice, as it leaves the channel alone. The phone can make a penalty record from the revocation *hash*, and a tower
can fill the secret in. It failed on the claim record. One tower must be able to claim alone, and the record's key is a txid that the relay
knows. So a relay and one tower read the preimages, and the relay then publishes the state that it never revoked. Today that pair robs only a
payee that falls asleep at that moment; under A it would rob all. Sharing the record's key among the towers needs them to talk before they
acknowledge. A also shows towers the secrets, with which they could guess old balances after a close.

**B** is the design that we started from. When a trunk lock is late or refused, the relay holds a signature on a state that it cannot
finish. That state must be revoked and covered later: gaps in the numbers, six hashes ahead, and several live states in every close, backup
and restore. Those are the places where the large sweeps found most of their faults ([271](271-large-sweeps.md)). Each miss also costs a round trip,
and with 40 relays a merchant's batch would miss in every failover.

**C** has no miss, so no signed state is ever abandoned. The trunk's update overlaps the towers' question. Its price is the token, which
proved to the payer's relay that the payee was there:

| The token stopped | Now |
| --- | --- |
| A relay from locking a sleeping payee's payments, so that they cannot follow it elsewhere | It can do that to 512 for each payer's relay. They are refunded at expiry. It could always do it to a payee that woke |
| A letter that does not open from spoiling a batch | The phone refuses the draft, and gets the old flights for 10 s |
| Locks for a phone that has gone | Only a phone that spoke within a round trip gets them, and hellos count once ([301](301-hellos-in-order.md)) |

A proof of presence that needs no letter would keep all of it. Every one that we found shows the payer's relay who the payee is.

## Why the relay signs last

With locks in advance, a signed proposal in the greeting would also give three exchanges. Signing last gives three more things:

- An unsigned draft can be replaced. A merchant back from a nap gets one batch, not the old one first ([143](143-fewer-steps.md)'s sixth round trip).
- The next draft can go out with the signature, so a merchant claims once a round trip, not once in two.
- A phone that vanishes before signing costs no close.

It costs one more write of the channel at the relay, and 35 bytes for the phone's next revocation hash. The phone no longer foresees claim locks.

## What went wrong

- Drafts at first carried no holds, so that withdrawing one would be simple. A tap during a stream of claims then took five round trips. They
  now do, and a withdrawn hold is as if never offered.
- Unless it has lapsed meanwhile. Deleting that record changed an outcome that had been told (seeds 365, 1031), and a wallet that had heard it
  waited for a return that never came (412).
- A lock taken in advance let a payee that fell asleep a moment before a payment collect it after the cutoff (941). A draft's
  lock now outlives the cutoff only with a release.
- That fix went by the relay's own height. A payee that woke 100 ms after the block past the cutoff was still paid (30014068, 30017714): R21's
  fault, made again. Near the cutoff the lock now goes back, and the payer's relay asks the chain for the next.
