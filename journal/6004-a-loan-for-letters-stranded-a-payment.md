# A loan for letters stranded a saved payment

**Found by** an independent test of journal 5311 (t3-core-1). A full relay lent an eighth of its means for one payee's letters. That payee slept on the top-up, and another's saved payment was refunded.

**Cause.** The relay lent money that it owed, and had kept only 1/32 for letters, however many were waiting.

**Fix.** A top-up for peers' letters takes nothing that is owed. When the relay saves a payment between its own phones, it keeps twice the sum of the letters, for their room and cap, up to an eighth.
With 1/32 alone, 100 small letters missed their 30 s by 18 blocks, and with just their sum by 2. With an eighth always, a relay of 10 million rejected a payment of 9.5 that it could deliver.

**Test.** `a_payee_that_sleeps_on_its_top_up_strands_no_payment_of_a_full_relay`.

**Cost.** While many letters wait, a relay saves up to 8% less between its own phones.
