# Two ways to strand a covered payment

With the credit in place, 120 random meshes that are offered twice their funds were played (`many_meshes_that_are_offered_too_much`). The check of entry 10200 held in all. But in three a payee was never paid, though the coins were there.

- **Seeds 56 and 79.** A guest asked for an ample trunk in each block, and its poor host refused. The host's own request, for a payee that waited, crossed the guest's each time and was dropped. As a mere counter it could be declined, so the host never got to insist. A guest whose request has crossed its host's now lets the host begin in the next block.
- **Seed 118.** A relay's funds covered a cap, but one funding could not take that much. Coins of up to 6,000 count as cover, and were never joined. Now those from 1,000 on are.

All three pass with both changes. Two more seeds failed for other reasons:

- **108** opened one last trunk six blocks after the test's 80 blocks of settling. A rejection is now remembered 20 blocks longer (entry 10201), so the test settles for 100.
- **74** still fails, and is not traced. A new leader's `needed` is 65,026 lower than the last one's, of 48,185,490. The test stops there, before its payees collect.
