# The dashboard and the report are rendered in Rust

**Problem.** Both pages show text that nodes and scripts supply, must work with no network, and should add little to a
build that CI does from cold.

**Rendering.** A page that fetches JSON and draws it would repeat the admin types in a second language, and need a chart
library in the binary. Instead `maud` renders and escapes on the server, and `plotters` draws SVG, so the report's plots
are also files. A `<meta>` refresh would need no script at all, but loses the sideways scroll and the selection, and
leaves a browser's error page when the demo ends. So 29 lines of script swap in the new page. Neither alternative was built.

**Access.** The admin interface needs a token, and a dashboard that anyone on the machine could open, or any web page by
DNS rebinding, would undo that. A cookie goes to every port of 127.0.0.1, so other local servers would get it. The key is
in the path, with no referrer and a policy that allows no other origin. It listens on loopback only, as it has no TLS.

**Rates.** Leaders report totals since they took the lead. The dashboard takes differences while the process and the term
stay the same. On a run with a leader killed it counted 4,871 deliveries in its first 80 s; the history had 4,849 receipts
by second 80 and 4,904 by second 81.

**What only screenshots showed.** The browser test passed with all of these:

- At 360 px a plot that scrolled sideways hid its newest end. Each plot is now drawn twice, wide and narrow.
- 5,004,870 broke over two lines, and relays' names scrolled out of sight.
- With 40 rows of green "serving", the two bad rows did not stand out. Now only trouble has colour.
- After a real breach of 40 channels, all six listed said "a relay": a relay names only its latest 20. Named ones now come first.

**Ten million lines.** The plots come from the audit's record, not from a second reading, and have at most 200 steps. On a
made-up history of 10,000,061 lines (2 million payments, 60 faults; load 43), the audit took 11.4 s, and all figures and
plots 0.94 to 1.03 s in three runs. The peak was 932 MB, audit included, and the page 116 kB.
