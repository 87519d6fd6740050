# Races at an opening, and a lock that cannot follow

Four of the fresh seeds failed on df655c4, each for its own reason. The tests are in
`crates/sim/tests/flows/races.rs`.

## A splice on a spent coin froze a channel for good (3042126)

A relay takes its coins back from a funding that a phone has left unsigned for 30 blocks. That phone
woke and completed it, between another phone's `Accept` and `Commit`. The relay watches a funding's
inputs only from its signature on, so it never saw the conflict. The second phone did, and gave the
splice up. The relay invited no new one, as it held a whole transaction. No payment moved again.

- The relay now refuses to sign once one of its coins has left the purse.
- That is not the whole kind: a phone's own coin can be spent before the relay watches it, and a
  script showed the same freeze. A phone that is greeted with *splicing* and has no splice now asks
  for one, and the relay grants it unless an earlier one is in a block. All attempts spend the old
  funding, so at most one confirms.
- Having the relay ask the chain about each input would cover both, but needs a new kind of read.
- Trunks have the race too. A script showed that they try again by themselves, so they are unchanged.

Left: if the phone is lost between giving such a splice up and its next greeting, the relay still
counts the splice as under way, and puts a restore's backup off. This is from reading, and not scripted.

## A proposal that nobody answered (3050253)

A repeated release made the relay propose a claim lock as soon as it saw a new funding final. The
phone saw that 100 ms later, and had dropped the proposal. A proposal is repeated only in a greeting,
so with unbroken coverage the relay closed at the payee's deadline. The phone now dials again if it
has dropped one. The relay cannot refuse early releases, as the phone may see the funding first.

## A close that had a cause (3066496)

The check was wrong. A wallet was restored just after it signed a funding, and the relay closed that
channel when it confirmed, as the protocol says. No wallet had ever held the channel, so the check
found no owner and took it for a trunk. It now finds the owner in the relay's record, and still demands
a restore later than the opening and earlier than the close.

## A payment behind a closed trunk's lock (3078057): real, and not fixed

The payee's relay has taken a trunk lock, the trunk closes with it, and the payee moves. A lock on
chain cannot be given back, so the payment cannot follow (R2), and the payee has no channel in which to
claim it. It is refunded in doubt at its expiry. Nobody loses money, but promise 3 is missed.

| Option | Why not |
| --- | --- |
| The old relay gives its word, and the payment follows | With the preimage it could take the lock too, so a relay could steal |
| The old relay first offers an equal lock back on the next trunk | Sound on paper, but it is routing: a second lock for one payment, with its own deadlines and records |
| A friendly spend of a published lock | A new transaction that both must sign, for each lock |

The check is unchanged, so such a seed still fails.
