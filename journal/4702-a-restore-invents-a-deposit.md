# A restore invents a deposit

An independent check of clients' records found a withdrawal's change restored as `deposited`, beside a negative `brought_forward` (R4). A restore looks for coins before it reads the diary, and booked each as new.

Such coins are now brought forward. They become a deposit only if some of them are exactly what the whole diary leaves unexplained. In a wallet whose early history has been let go, a new coin therefore stays in `brought_forward`.

**Test.** `the_change_of_a_withdrawal_is_no_deposit_whenever_a_restore_finds_it`.
