# Far towers gave the chain up

K7, from the list of known bugs (journal 2043). A tower punished nothing at a round trip of 10 s, or under 18 kbit/s.

**Cause.** A request on a new link takes two round trips, and had 20 s. The follower's first question had 30 s. A page had to bring 64 KiB in each 30 s.

**Fix.** A request may take three times as long as the follower's last answer, up to 90 s. A fixed 90 s would make a near tower wait that long on a dead link. The follower's first question has 60 s, and other links are tried every 10 s while it is silent.
A page needs 4 KiB in each 30 s. So that one bad link does not hold a page for an hour, the follower dials anew when a trial link proves wider.

**Left.** A round trip of 30 s, as a tower must not judge a claim by an older height. A link under 1.1 kbit/s, slower than the chain grows, or too narrow to send a batch of penalties in time. These limits are by calculation.

**Tests.** In `slow_links.rs`: `a_tower_that_is_over_10_s`, `a_tower_that_is_over_15_s`, `a_tower_at_8_kbit` and `a_narrow_link_gives_way`. `a_page_that_only_trickles` ran at 8 kbit/s, which is now served, and shows the limit at 0.8.
