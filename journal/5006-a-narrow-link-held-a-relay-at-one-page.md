# A narrow link held a relay at one page

- **Found.** By an earlier test of the core (K23, [entry 1520](1520-a-page-on-a-narrow-link.md)).
- **Cause.** A leader gave a page up after 5 s, so that it would hand over. If all three replicas had narrow links, none ever read that page.
- **Fix.** A leader awaits slow pages as every other follower does, and reports itself as slow while they are. So it still hands over to a replica with a better link. The second way of following is deleted.
- **Left.** An independent test on real processes found this incomplete. At 8 kbit/s the lead moves to an idle replica before one page has come, again and again, and nobody is paid. The test below has no handover.
- **Test.** `a_relays_leader_reads_a_page_that_takes_over_5_s_and_knows_that_it_is_slow`.
