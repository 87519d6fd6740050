# An independent review of the fixes to the chain, the transport and the commands

It covers journal 515 to 528 and 530 to 542. What broke is in 590 to 595.

## What held

- **Blocks are valid.** In 1,000 random runs of rivals, locks, full mempools and reorgs, a second ledger took every block (`selection::`).
- **A replaced funding that wins** over its cancellation costs the wallet only fees. A splice's rival was not tried.
- **The conversion to format 2** ends the same after a kill at any write. So did a real chain of 0.4.0 with 250,000 coins, five times, each after three kills during the start.
- **The faucet is enough** for all 32 scenarios at full size, by their scripts' sums: the largest takes 48%. None was played. A hand-written world of over
  15/16 of all money now fails in its set-up, with the cause.
- **The reports' scripts** exit with 0, but for `chain_port.py seats`, which runs out of its own descriptors. A copy that closes its old sockets exits with 0.
- **Words and requests,** saved in the usual encodings and line endings, are read or refused with their cause.
- The transport's code, the dashboard, and the fixes for chain 3 and commands 9, 10, 11 and 15 were read, and nothing was found.

## Tests that the fixes changed

| Test | Verdict |
| --- | --- |
| `a_request_that_is_slow_to_refuse…`, `a_padded_spend…`, `transactions_that_fit_no_block…` | As strict, or stricter |
| `one_connection_cannot…sockets`, `unfinished_records…` | As strict. Each fails with its fix taken out |
| `pipes_that_were_closed…` | Weaker at finding the fault: with the fix taken out it failed 3 runs of 5. It bounds bytes, and would not notice a missing yield. The rules forbid its old timing. `closed_pipe.py` passes |
| `a_full_mempool_drops_the_cheapest…`, `another_format…`, `control_a_payee_cannot_claim_after_the_expiry` | They follow a rule that has changed |
| `is_punished`, `old_disks::pages` | They wait for a state, and count the same blocks or need the same text |
| `25 00` in `a_request_reads_back…` | Right: it asserted the bug |

The 15 tests of `outages`, `dead_relays` and `full_disks` gave the same results in three runs on a busy machine, and one on 2 cores. The outages had no
controls, so three are added. `full_disks` needs user namespaces. The test of `rekey` fails with its fix taken out.

What is left of chain 7 is now an expected failure: `a_phone_learns_of_a_spend_without_reading_its_padding`.
