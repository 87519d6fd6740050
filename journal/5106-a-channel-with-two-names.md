# A live channel was read as ended

- **Found by** the twin property test, in seeds 101 and 69.
- **It showed** as *elsewhere* for an open payment.
- **Cause.** One volume had a channel under two names, and had let one go. In seed 69 a page had overtaken the one that names its channel.
- **Fix.** Within a volume an open name wins, and an open entry with no channel is left to the backup.
- **Test.** `any_restores_leave_the_payments_of_a_twin` keeps both seeds. Neither case is scripted.
