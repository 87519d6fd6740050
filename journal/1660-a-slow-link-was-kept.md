# A slow link to the chain was kept

Found by a tester of the fixes, on real processes. It came with [1520](1520-a-page-on-a-narrow-link.md).

**How it showed.** The towers' connections fell to 150 kbit/s, while new ones were fast. They fell behind, and punished none of 10 breaches.

**Cause.** A link that brought 64 KiB in each 5 s was never replaced.

**Fix.** After a page that took over 5 s, the follower keeps its blocks and dials anew.

**Test.** `a_link_that_brought_a_slow_page`.

**Reruns.** The tester ran each case once more on real processes, on a busy machine. At 150 kbit/s, 10 of 10 breaches are penalized, and the towers are at the tip. 1520's cases stay fixed, with 10 of 10 and 2,000 of 2,000 penalized. The checkers find nothing.

**Still open.** The one slow page is still awaited, for up to 80 s. A shorter window can pass meanwhile (`while_a_slow_page_comes`).

**Costs.** Two round trips after each slow page.
