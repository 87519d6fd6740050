# A restored trader's pass

**Found by** an independent test of the fixes to passes. All four came with those fixes. The bugs that they replaced lost sales with no restore, so they stay.

**A sale that was never paid.** A trader was restored while her relay was down, so she knew no pass, and `accept` took that for no limit. Her relay held her to the limit that the lost phone had heard of. She now accepts no notes until she has been told of her pass.
Test: `a_trader_who_is_restored_while_her_relay_is_down_accepts_no_sale_that_it_would_hold_up`. A directory from a file can still make her believe that passes are off.

**A refused sale took an accepted one's room.** A restored wallet says of every sale that the lost phone may have accepted it. The relay now gives no leeway to a sale that is by itself over every limit that she may have believed.
Test: `a_sale_that_no_wallet_could_have_accepted_takes_no_room_from_an_accepted_one`. Several smaller refused sales can still fill the room.

**Not fixed: a limit is heard only at a step of the channel.** An idle wallet makes none, so a restored or modified one is paid for notes that were backed long after it knew. 0.9.0 ended that after a day, and took an honest trader's sales for it. `an_idle_trader_that_knows_of_her_suspension_gets_no_new_notes` shows it.
Two things would end it for the stock app. The phone acknowledges a lower limit in each greeting. And a restored wallet says of a forgotten sale only that it is forgotten, so that the relay passes it only if it was backed before the restore.

**Not fixed: a withdrawal of nearly all of over ten plain coins.** Its fee is then over a splice's, so it is taken as a splice, for which `within_limit` admits one coin too few. The order should be taken only if the coins that will be chosen can pay it.
