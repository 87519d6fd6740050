# Review of the new trunk, and of the bounds on drains

It covers [740](740-a-new-kind-of-trunk.md) to [745](745-three-suspicions-of-the-relay.md), and [815](815-the-loss-meter.md) to [819](819-room-that-a-relay-cannot-make.md). What broke is in [746](746-timeouts-behind-their-neighbours.md) to [749](749-bounds-that-stalled-payees.md).

**The trunk's format stays.** By reading: a waiver and a success sign different code, R11 covers the locks' costs on both sides, and no older kind is opened.

- Nothing can replace a success before its timeout. A timeout can be cycled or pinned, but only by showing a preimage.
- Successes that both sides sign whole would end that too, at two signatures for each lock in each state.
- In a flood, a peer can cycle out the child of the *commitment*, and show nothing until the refund (`the_child_of_a_trunks_commitment`, an expected failure where the ledger forgets).
  Keyed anchors or dearer commitments would not help: the cheat replaces either with its own cheap commitment and a child, and takes that child out.
- What tiny locks cost their offerer needs a bound on offering them, which is no format.

**Is `shown` a kinder chain?** It changes no block and no admission, and a node's feed tells as much. It is kinder in two ways: there is one mempool, and it listens while the relay is down.

**Read, and held.** Rival letters, receipts, empty witnesses, paced lookups and full buckets. A rival can now displace a letter that came first, but only a payer or a relay that had the payment knows its hash, and each could stop it before.

**Changed tests.** `many_tickets_cannot_fill` is fair for one day, with the relay's side in `drains`. `letters_that_get_no_room_hide_neither` is as strict as it was, but both forms pass with their fix undone:
a payee is now shown more than 40 letters. `thousands_of_letters_that_get_no_room` fails without that fix. The trunk's other changed tests are as strict or stricter.

**Not run.** The meter and take-backs under deep reorgs, beyond the random runs.
