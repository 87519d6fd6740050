# A missed ticket was accepted again

**Found by** the simulator's seed 365000007144.

**How it showed.** After the chain had jumped, a trader was told that she had missed a ticket, and then accepted it again.

**Cause.** Her phone read block 64 from the chain, and ended the ticket. Towers that were still catching up then said 31, and any word from towers made her forget what she had reckoned. A missed ticket leaves no record, so only the height refuses it.

**Fix.** The wallet stores the greatest height at which it has missed a payment, and never reckons a lower one. Each missed payment's cutoff lies below that height, so all are refused for good.

**Not chosen.** A list of missed hashes needs a bound, and a height at which to forget each, which is the same question again.

**Test.** `a_missed_ticket_stays_refused_though_towers_then_give_an_earlier_height`. It failed without the fix.

**Cost.** One more number in the account. A trader who has had no coverage since a jump can still accept a ticket that has run out, once.
