# Event numbers fell on a new machine

An independent test of the connectors found CONN-9. Numbers followed from the clock, so after a fast machine was lost, its successor's events lay below every cursor.
A restored wallet's numbers now follow from the restore's height and the wallet's own count of events. They start at 2^52, which no clock's number passes, and stay under 2^53.
Starting above the restored history's last date would not do, as most events are later than their lines. A wallet that was never restored keeps the clock's numbers, so an old office that is put back repeats no event under a new number.
Test: `event_numbers_rise_on_a_new_machine_though_the_old_ones_clock_was_fast`.
