# Summoning before a close that nobody vouches for: tried, and taken out

An old image of a phone forfeits its channel if it closes while its relay and its towers are all silent (K120).

In the trial, such a close asked its towers every 6 s. After one silent round it summoned the relay, and it published only once two towers had answered or the summons had run out.
That passed `while_its_towers_are_away_too`. But it failed five other tests:

- On slow links a round can take over 6 s, and a phone sent a summons that the checks do not expect (three tests, in seed 1000000000002).
- `a_relay_that_only_answers_pings_holds_a_close_back_for_three_seconds` and `a_lost_phone_that_closes_while_its_towers_are_down` require the close within seconds (R19), where it could now take 36 hours.

So a fix needs a change to R19, and a patience that follows the link. The bug stays open.
