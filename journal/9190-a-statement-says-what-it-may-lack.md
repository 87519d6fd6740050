# A statement says what it may lack

**Problem.** A clock that was set forward with no coverage dated sales in the future. The statement of the true day left them out, with no word, until a sync set them back.

**Options.**
- Date such lines by the boot clock. A virtual machine that was paused, and a phone that was off, look the same, and their lines would fall into a day that is over ([8251](8251-a-date-from-the-relay.md)).
- Count them in the statement. Its day would then change twice, and a line would stand in two statements.
- List them beside it. This was chosen.

**Rule.** The file notes the last date that had more than the wall clock behind it. Unless a period had ended before that date and before today, its statement lists all later lines as `unplaced`.
Comparing with the boot clock at the time of reading was not enough: that clock catches up with a wrong date (`a_line_stays_unplaced_though_its_wrong_date_has_passed`).

**Two other answers were checked.**
- `cancel` took every rejection for its own, and printed `cancelled`. It now prints the rejection. HTTP already gave the true status.
- An order with no id still counts as a repeat of an equal one whose chosen id has twelve digits ([7003](7003-a-first-payment-counted-as-a-repeat.md)). No one rule ends that: a diary's line and a withdrawal do not say which release made them,
  and one of 0.6.2 must stop its repeat. The command only refuses. It names the earlier order, says that nothing more was paid, and exits with 3. HTTP and the bindings always take an id.
