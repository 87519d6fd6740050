# Freeing a wallet during another's sync aborted the app

Bug: commands 9

Python's collector freed a wallet inside the keystore's `write`. Dropping its Tokio runtime there waits for threads, which panics inside
another runtime. The runtime is now shut down without waiting, so dropping a wallet blocks nothing either.

Test: `test_a_wallet_can_be_freed_during_anothers_sync`. A release build still aborts at any other panic (K24).
