# A bid that could not win

In seed 850005270 a flood at 5,000 times the usual fee ended before a claim lock's timeout. The payee had offered a child of 679,200 at the highest rate, 1,024 times. It confirmed after the flood, when none was needed.
With real margins, the flood must last into the second half of the window.

**Not fixed.** The payee could offer no child while the quote is over the highest rate. But a relay can feign such a quote (journal 642), and would then stop the child in a flood that it does outbid.
That was judged by reading, and not built. The run's check also leaves this fee out of what the phone has paid, and stays as strict.

Test: `a_flood_that_outbids_everybody_and_ends_in_time`, which is expected to fail.
