# A token with a small limit locked the whole balance

An independent test of the connectors found CONN-5. Each change of a bound purse locked new notes, the old ones stayed locked, and only the new wish was held against the limit.
The office now keeps whom each token has had notes locked for, and all that is locked for those payees must fit its daily limit. Charging the purse would have counted each sale twice.
Test: `a_token_locks_no_more_in_notes_than_its_daily_limit`.
