# A page of blocks on a narrow link

Found by a tester of the core, on real processes.

**How it showed.** At 1 Mbit/s from the chain, towers stuck at one page for ever. Of 2,000 breaches in one block, they punished none.

**Cause.** A page of up to 1 MiB had 5 s, whatever had arrived, and was then asked for again.

**Fix.** The 5 s start again with each 64 KiB. So a dead link is noticed 5 s after its last bytes at the latest, and a trickle under 105 kbit/s is given up. A page that took over 5 s brings no `AtTip`: only a later, quick one does.

**Tests.** `a_page_that_takes_over_5_s_arrives`, and the control `a_page_that_only_trickles`. In the tester's runs all 2,000 are now punished.

**Still open.** A relay's leader keeps the old rule (`a_relays_leader_reads_a_page`). By reading, each slow page would count as hearing the chain, so a leader that alone has a narrow link would no longer hand over, and would fall ever further behind in a flood. So a relay whose three links are all narrow still sticks. Its sentries do wait for slow pages.

**Costs.** None. As before, a tower acts only at the tip, so its link must carry more than the chain grows.
