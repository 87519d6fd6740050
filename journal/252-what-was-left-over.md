# What was left over

Nineteen of 50,000 seeds ended with a record, a coin or a wallet unaccounted for. Later sweeps added four.

| seeds | cause | fix |
| --- | --- | --- |
| 2030046, 2025420, 2028426, 2026705 | A relay refused every restore while a splice might confirm, and the splice of a void channel never does | Such a splice does not count. That fix lapsed after 60 days, when the void channel's record went; a test that mines them shows it |
| 2024858, 2033753 | A funding was void, and came back. The relay paid its amends again, at a key that the wallet no longer watched, or had never had cause to | No new amends once the funding is back. The wallet looks at every closed channel's key |
| 2026194, 2010846, 2001262 | A restored wallet acknowledges no unknown news while a backup is due, and then never went back | Each backup owes its relay a visit |
| 2025451 | A restore dropped a withdrawal from coins, and the history called the money's return a correction | It is brought forward |
| Four more | Pending money that `leave` had sent on | See 242 |

Looking only at channels that the wallet had seen void was rejected: in 2033753 it slept through that. It does not look while it is
spending, since its own change goes to those keys and would count twice.

Not fixed: a refund in doubt whose token never comes keeps one record at each relay for good. A relay calls a claim that it has no
record of delivered, so forgetting would need an answer of its own.

## Changes to the simulator

- **The user tells the heir to leave a liar** (2037526, 2024578). The order went to the phone that had handed over, which refuses it.
- **"Nothing was withdrawn" is no violation for a wallet that was restored or copied.** It was true each time. Another copy had spent the
  coins in 2006304 and 2041971. In 2043507 a reorg had just undone the block in which the restore found them.
- **The drain waits while a relay offers an undone transaction** (5302062). A funding whose ancestor is void at another relay is given up after
  100 blocks that the relay has read one by one. The drain jumped over them, and ended before the amends.
- **The drain funds a relay that its own breaches have ruined** (5301588, 5310940), if it has less than its fee reserve and one channel. Its victims held all
  their money as coins, and waited for a channel.

## A second sweep

| seeds | cause | fix |
| --- | --- | --- |
| 3069254, 3057698 | A splice went void before the phone had seen it. Its holds had moved to the void channel, so the relay could not take the delivered ones in the old | They move back |
| 3032735 | A reorg let a splice outrun a breach, after the relay had forgotten a delivered hold. Nobody took it | The phone does, at its timeout. The loss is the relay's |
| 3044718 | The wallet dropped the signed splice of a void channel. Both came back, and nobody closed it | It keeps the splice, as it does any lost funding |
| 3023997 | The phone saw its channel void 60 blocks before the relay, which took it for an old copy and ignored its acknowledgements | An unfunded channel does not mark the newest copy |
| 3019146 | A payee's claim was final while its relay had lost the chain. A reorg of 100 blocks dropped it with the payee asleep, and the relay timed the lock out | None. It is a real loss, of 14, and the check still reports it |

For the last, the payee could tell its relay the preimage. But a relay that believed this without seeing the block would pay any phone that
reveals too late.
