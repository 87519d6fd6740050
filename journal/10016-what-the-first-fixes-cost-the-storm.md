# What the first fixes cost the storm

The brake, the credit between relays, the commit before a preimage and the bulletins all touch the main job. So 5a169a30 was timed against 0.9.0, in turn, on a machine with 32 cores that ran nothing else.
Both were release builds. Each played `scenario squeezed --seed 94117` through `tools/measure/squeeze.py`, with its own phones.

| ms | 0.9.0 | 5a169a30 |
| --- | --- | --- |
| Wake to paid, median | 1,340; 1,312; 1,326 | 1,340; 1,338; 1,350 |
| Wake to paid, p99 | 2,329; 2,083; 2,127 | 2,125; 2,180; 2,089 |
| Pay to saved, median | 713; 702; 707 | 703; 703; 708 |
| Pay to saved, p99 | 1,704; 1,658; 1,683 | 1,666; 1,658; 1,674 |
| The servers' CPU for a payment | 3.84; 3.37; 3.77 | 3.30; 3.43; 3.73 |

Every audit was clean, and no payment was rejected or missed. No difference shows beyond the noise. The median of wake to paid may be 14 ms longer, which is about what one more commit would cost.

This has few relays. With forty, each peer's share of a relay's credit is far smaller, and no run has shown yet that ordinary traffic passes there.
