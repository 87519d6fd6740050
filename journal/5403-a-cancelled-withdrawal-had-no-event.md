# A cancelled withdrawal had no event

An independent test of the connectors found CONN-16. A test of a business's everyday cases saw that `withdrawn` had no key, and `deposited` no amount.
The wallet's only event was `Spliced`, and only the history knows a withdrawal's id. `Phone` now gives an event whenever a withdrawal's line gets another status, and none for the old lines that a restore brings.
Tests: `a_cancelled_withdrawal_has_an_event` and `a_withdrawals_event_has_its_key`. Four kinds of stored event are new, and old ones read as before.
