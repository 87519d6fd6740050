# A state that no page could hold

**Found by** an independent test of the system at its limits of size.

**How it showed.** A firm paid 8,000 wages, and every other worker collected. Its relay went for good, so it closed its channel. Its machine was then lost.
The restored wallet had 0 of 80 million, and every command exited with 0.

**The cause.** A state lists its holds as runs of line numbers, at 4 or 5 bytes each, and a page has 8 KiB. The writer dropped an entry that no page could hold, and counted it as stored.
So the close did not wait, and the diary lacked the relay's signature on the split of the state that was published.
A set of ids could be dropped in the same way: a scattered id takes up to 11 bytes, and sets merge while towers are away.

**The fix.** Nothing is dropped for its size. Such an entry is cut into pieces, one to a page (`parts/diary/pieces.rs`). Every step that waits for an entry already waits for all pages of its cut.
A reading keeps the pieces until it has all, so the entry before stands until then. The pieces share a random name, as two copies of a file can use the same page ids.
Sealing now asserts that a page fits.

A file of 0.7.0 to 0.9.0 cannot tell what it has dropped. So at its upgrade it writes its states and all its ids again.

**Not chosen.** Refusing the step that makes a state too large: payees cause the scatter, and a close must work. A denser list of holds only moves the limit.

**Tests.** `a_firm_with_scattered_holds_closes_and_is_restored_with_its_balance`, which finds the balance stuck if the pieces are dropped;
`an_entry_of_any_size_is_read_once_its_last_page_has_come_in_any_order`; `a_file_of_0_9_0_tells_its_states_and_ids_again`.

**Cost.** A state with 4,096 runs takes three pages for each update, where it took none. Each upgraded wallet writes one page for its states, and about one for each 750 ids.
