# Wrong answers that stay

From the promise check and the list of known bugs. Each was traced or read, and no fix was built.

| Case | Why it stays |
| --- | --- |
| P20 in part `wallets`, seed 1 | No broken promise. The chain was killed from 64.4 to 70.6 s, and all six tries of `restore` fell between 64.8 and 69.9 s. Each said so, and the wallet had finished its restore by 72.1 s. The judge still counts it |
| `a_withdrawal_whose_splice_wins_after_all` | Every withdrawal that a close overtakes would be in doubt for 100 blocks, for a case that takes a deep reorg. To mend the line afterwards, the books must store it, which is a change of format |
| `two_restores_in_one_block` | Nobody records their order: the chain has one height for both, and the relay is down. Letting the finished one win is wrong whenever the later one is cut short |
| `old_payments_that_a_backup_lists_do_not` | The words cannot tell them from payments whose verdict is late. Ending those sooner would show honest payments as *elsewhere* |
| `a_trickled_backup_holds_up_no_later_sync` | A true, long backup on a slow link looks the same, and may have the newest channel. `a_strangers_endless_backup` asks for that wait |
| A withdrawal from a new deposit | The wait keeps it from being both cancelled and paid ([565](565-cancelled-and-then-paid.md)). A `sync` that succeeded meanwhile would hide that it is unsent. Calling it off is a new command |
