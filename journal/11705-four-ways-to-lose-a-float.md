# Four ways to lose a float

Found by an independent test of the floats (entry 10204), on real processes. In the first three, an accepted sale of 5,000,000 was refunded wholly or in part at a full relay.

| Find | Cause | Fix |
| --- | --- | --- |
| For 30 days after a restore, a refused sale took an accepted one's float | A restored phone calls every note *given*, as the lost one may have accepted it | `OfLostPhone` marks such a sale, and it takes only the lost phone's float. It is also called given only while no accepted sale waits, as it would take her room |
| A restored trader's first cap dropped the lost phone's float | The new phone lowered what it had never had | A float belongs to one generation. At a restore it is set apart until its notes have expired |
| A `close` ended the float of a sale that only her phone knew | The float ended with the channel | It ends only when she leaves as a friend, which she does after her sales |
| Seven wallets with one sum took all floats, and a trader could accept nothing | Lent room counted as her own, and nothing was kept for small tills | Only her balance counts. The last twelfth is for floats of 20,000. Her room counts for 10,000 whatever the relay has answered |

The first three have one rule: only the phone that may have accepted a sale gives its coins back.

Marking the accepted sales, and not the guessed ones, would have sent each sale's hashes twice on every link.

**Left.** A stranger can still take the large floats, as his money moves on and the floats stay. A relay cannot lower them, since he may have accepted sales.

Tests: `floats.rs` in `sim/tests/flows/liquidity/covers`. `a_float_that_has_ended_with_her_channel_is_asked_for_again` asked for the third find, and `a_float_outlives_a_close_and_ends_when_she_leaves` replaces it.
