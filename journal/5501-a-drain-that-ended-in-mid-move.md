# A drain that ended in mid-move

Random simulated runs found it: `--margins long`, seed 457800405, reported a forgotten channel. The product was right.

A ticket kept a trader at a draining relay. The simulator's last step woke her, she saw the ticket missed, and she began to move. The run ended one block before her new channel was final.

The simulator now lets that step settle, as it does the others. No check has changed. Test: `a_drain_waits_for_the_move_of_a_trader_who_has_missed_a_ticket`.
