# A claim record takes two towers to open

**Problem.** One tower could decrypt a claim record with the commitment that its relay showed it. If the payee then lost coverage, the relay had the
preimages and no honest tower had the record. So silence was never safe, and a payee had to be able to claim alone within a few blocks, which had thefts of its own.
Journal 920 left one design, with three objections that all came from a window of 5 blocks. The window is now 900.

**Chosen.** The record is sealed under a key that is wrapped for each pair of the group's towers. A tower gives its share to its mates only once the record is on its
disk, and a mate gives the key only once it has both. After a close, a phone has the first third of the window, a mate the second, and the claim the last.
`docs/towers.md` has the rules. A usual payment sends the same messages and syncs as often, and its upload is 167 bytes longer.

## What the first drawing got wrong

It had been searched as a small model. Reading it against the code, and then running it, found these.

| Flaw | Found by | Now |
| --- | --- | --- |
| An offer had the claim record alone. A stamp says where a run ends, and not where it begins, so a colluder could drop the penalty records, get the key, and have the relay publish the revoked state from before the lock | Writing the cheat's moves, after the first version was in | A share derives from the run's `before`, and a mate files the penalty records first. After a close those need no room either, as a reorg could swap the commitment |
| Towers buried a close after 3,800 blocks, while its lock could stand for 30 days. They then refused its record, and deleted one that had no key yet | Five tests | A commitment with claim locks and no case rests 30 days longer |
| A copy would show the key before it was on disk | Reading | Every answer to a mate waits for the last key's write |
| All mates were one party in the lobby, so a colluder's flood could close the link that carries the honest offers | Reading | Each mate is a party |
| A record with no key that is copied is never late, and an heir cannot open it | Reading | It is in no summary and no copy. An heir has finished only once its source has every key |
| Records for different subsets of a state's locks could keep each other out of a tower | Reading | A state's locks are opened all or none. Any two records of a state are then as good as each other |
| A relay could sign an unopened lock with a window of 5, whose thirds a short flood outlasts | Reading | A phone opens none with less than the network's window |

A tower cannot read the locks before it has the key, so the record states their timeout and window in the clear, under the stamp.

## Options

| Option | Why not |
| --- | --- |
| Keep records with no key in the usual table, and copy them | A copy would need the same limits in time as an upload, and a refusal leaves summaries that never match |
| Find them by scanning the disk, with no index in memory | Each usual payment leaves a tombstone there. The index is bounded at 65,536 for each relay and route instead |
| Let the relay open the record, in place of the gated reveal | It would save 32 bytes a payment, and give every relay the phone's signatures on its claims |
| Fetch a mate's share before each acknowledgement | It slows every payment, and a colluder can still keep its own |

## Checks

Each of the four mistakes that the model had found was made in the code in turn.

| Mistake | Fails |
| --- | --- |
| Mates refuse once the funding is spent | `a_mate_takes_an_offer_after_the_funding_is_spent`, and at least four more |
| Mates accept until the last block | `a_colluder_gets_no_key_with_a_third_of_the_window_or_less_left` |
| Quotas apply after the close | `a_full_quota_refuses_an_offer_only_until_the_commitment_confirms`, and two more |
| The share omits the stamp key | `a_record_on_a_shelf_of_the_relays_own_gets_no_key` |

Between real processes, a key outlasts a kill and reaches a third tower by a copy, and a full mate opens 300 records past 12 MB of junk while the third is down.

The signing relay has a colluding tower in over a quarter of its runs, all with long margins.

| Seeds | With a colluder | Records that it read | Findings |
| --- | --- | --- | --- |
| `--cheat relay`, 3,000 from 20210000 | 865 | 147 | No theft. 154 were the checker taking a diary page's answer for an upload's, and one was the cheat ageing a channel whose commitment was on its way; both are mended. In 16 a restored history had a payment twice |
| The same, 3,000 from 20250000 | 824 | 153 | No loss. In 32 a restored history had a payment twice |
| `--cheat phone` and `peer`, 500 each, a quarter with a tower that lies | | | In 3 a relay loses on a ledger that forgets, at about the known rate. They were not traced |

**Those runs prove less than they seem to.** With a record that one tower could open, five minutes of the same seeds found no theft either: the payee was nearly always back in time.
The relay now cuts off the payee of a real payment and publishes at once, and seed 20270033 then robs that broken version. The real code passes the first 160 seeds from there. No thousands have been run with the sharper moves.

## What it costs

- Two towers that stop within 5 s of a stalled claim, and stay down for most of the window, now cost a sleeping payee the batch. One was enough before.
- One tower that colludes and a second that is down still do. A retiring tower that is switched off in the second after it has given a key counts as down.
- A payee that reaches no two towers after a close is not paid on chain, and its payer is refunded.
- On a link of 8 kbit/s each claim takes 0.17 s longer, which makes `each_short_wake_on_the_narrowest_link` an expected failure. A first batch of 3 still missed by 28 ms,
  and a smaller greeting or second batch did worse. The relay could take the wrapped keys from towers' answers, so that the gated reveal needs none. That would save 145 of the 167 bytes, and was not tried.
