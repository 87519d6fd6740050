# The lead moved before a page had come

- **Found.** By an independent test of the relay (K23, after [5006](5006-a-narrow-link-held-a-relay-at-one-page.md)). With 8 kbit/s from the chain to each replica, a page of 11 kB stopped all payments.
- **Cause.** Reads of the tip waited behind the page, so the leader counted as having no chain. No rest delays that hand-over, and each term began the page anew.
- **Fix.** A leader that has had part of a page in the last 5 s counts only as slow. It still hands over, but then rests for 30 s, and twice as long each time. So some term outlasts the page.
- **Tests.** `a_leader_is_not_cut_off_while_its_page_comes` checks the rule alone. On real processes nobody was paid in 100 s before, and two runs now paid within about 35 s.
- **Cost.** A leader that is resting, and alone has a narrow link, stays until its rest ends.
- **Left.** A peer can still withhold its verdicts from the leader alone (K102, `a_peer_that_withholds_its_verdicts`). A hand-over for that would let any peer move the lead.
