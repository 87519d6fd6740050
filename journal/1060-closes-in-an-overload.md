# Closes in an overload

Bug: K6, from the list of known bugs. Partly fixed.

**How it showed.** `scenario storm`, with all relays and towers pinned to one core once the script began, on a busy machine. The audits found payments that were late, and nothing else.
That is also the likely kind in [342](342-saving-the-state.md), whose own two runs were not repeated. Traces showed round trips to a relay of 1.5 to 9 s.

| cause | fix | test |
| --- | --- | --- |
| A claim's margin came from the round trip of its greeting, when the relay was still quick. It began four or five blocks before its deadline, got no place in time, and its cancellation was late too. | The relay times its own commits, and adds ten such times to the margin. A letter that fails only that keeps its lock, and waits. One stall does not count. | `a_slow_relay_begins_no_claim`, `pays_what_it_had_put_off` |
| Overload held new work for 20 ms, but a turn took 600. It was told after the turn's hellos, and only with 256 inputs queued. So idle phones were greeted all along. | It holds for the whole turn, and is told first, and also after a turn of 50 ms. A greeting that does not wait is counted too. | `an_idle_phone_is_not_greeted` |
| One quiet turn started 100 sessions, which was many seconds of work. | A start counts up to 64 times as much, by how long the overload has lasted. | `work_starts_a_little_at_a_time` |
| A payee that took the slow relay for dead, and dialled again in mid-claim, waited in line. | It is greeted at once. | `dials_again_in_mid_claim` |

The driver's part of the second row has no test of its own. The trunks whose closes were traced had lost their links.

| scale, seed | channels closed before | after | delivered a second before | after |
| --- | --- | --- | --- | --- |
| 0.1, 2: both runs at once on the one core | 18 | 0 | 59 | 103 |
| 0.15, 1: the same | 17 | 0 | 56 | 117 |
| 0.3, 0: one after the other, with phones up to 9 s late | 24 | 1 | 257 | 274 |

One run each, at loads of 35 to 250. All are far past what the core can carry, and most payments were late before and after.

**What failed.** Without the third fix, the first of those runs closed 19 channels against 16. Claims that had begun while the relay was quick met round trips of 6 to 9 s.

**Cost.** While a relay's commits take 0.8 s or more, payments that are released in their last blocks are refunded, though many would have been paid.
While it is overloaded, new payments and idle phones wait longer.

**Open.**

- A relay that slows down tenfold within a claim still closes that channel, or its payee does. A lock that the payee could open stands until then, so money is at risk.
- A turn of a second breaks a link between relays, and a dial that is not answered in 3 s is given up. A trunk then closes over a lock near its expiry (`takes_seconds_to_answer_keeps_its_trunks`).
  Longer patience was not tried: it would slow every failover.
- A hello still costs its handshake before it waits, as only that names the phone.
