# What the first fixes of 0.5.0 cost

79b0479 against 2fa2a90, three runs of each in turn on an idle 32-core machine, with the steady network of `docs/figures.md`. All audits were clean.

| | 79b0479 | 2fa2a90 |
| --- | --- | --- |
| Wake to paid p99, ms | 1,076 to 1,120 | 1,411 to 1,425 |
| Wake to paid p99.9, ms | 1,194 to 1,540 | 1,859 to 1,993 |
| Pay to saved p99, ms | 1,237 to 1,253 | 1,239 to 1,245 |
| Server CPU for a payment, ms | 4.1 to 4.6 | 4.0 to 4.4 |
| Phones' traffic, MB | 265 to 269 | 262 to 263 |

So the cost is the round trip of journal 440, and about two in the tail, which was not traced. The storm, lossy links and saturation were not measured.

The wire protocol went to version 5 (1171009). Journal 440 had kept it at 4, but labels, waivers, batches and two messages changed too, and
each mixed pair of releases would have needed its own proof. The upgrade is therefore stop-all.
