# A lost revocation, and a rewound height

Two of 100,000 seeds, with unrelated causes. No check was changed.

## Seed 4071064: a trunk closed by force

It had a twin wallet and withdrawals, and neither mattered. The host completed the update that removed a retiring
trunk's last locks, and the link broke before its revocation reached the guest. On the next link it closed the trunk as
friends, and that frame was lost too. A closing trunk is not resumed, so the revocation was never repeated. The guest stayed
in mid-update, ignored every `Farewell`, and published 147 blocks later over a lock that the host had long removed.

| Option | |
| --- | --- |
| The host waits for the guest to say that it is at rest | A new message, which can be lost in its turn. Not built |
| The guest takes a `Farewell` in mid-update | A second way for locks to end. Not built |
| The host repeats its last revocation before each `Farewell` | Chosen. A guest that has it ignores it |

Phones are not affected: a phone asks for its farewell itself, when it is at rest.
`a_trunk_closes_as_friends_though_its_hosts_last_revocation_was_lost` fails without the repeat.

## Seed 4054053: two payments refunded a block late

The breach came later and did not matter. The relay had read block 27, and a reorg took it back to 26. Before it had read the
new branch it admitted two payments with a cutoff of 26. They could never be delivered, and were refunded at 28, where 27 was due.

| Option | |
| --- | --- |
| Offers wait while the relay reads blocks | Every block would hold up payers. Not built |
| An expiry is judged by the highest block ever read | Chosen. A reorg does not shorten the chain |

That height is kept in memory only, as a new leader reads to the tip before it serves.
`a_relay_in_mid_reorg_takes_no_payment_whose_cutoff_it_has_seen_pass` fails without it.
