# Passes that no phone carries

**Problem.** Whoever had the directory got a channel at the relay's cost. Nobody could be limited or suspended, and five known issues began with "strangers".

**The first design had the phone carry a signed pass,** and relays copy revocations as they copy forwarding records. It was not built.
- A suspended customer fetches nothing, so the registrar has to reach the relays anyway. That path can carry the pass too.
- Every relay would store every revocation and every lowered tier. A pass would expire, so each phone would dial the registrar again, and a restore would need it.
- It says nothing of a move: a new relay would start the day afresh.

**Chosen: the registrar dials each relay, and answers what it is asked.** The wallet has no new message to send, and an opening waits for one round trip between servers. A relay stores only its own wallets.
The cost is that a first channel at a relay needs the registrar, which has no replica.

**A wallet has one home.** The other way was for relays to report each payer's sums all the time. That puts every payment of the network through one SQLite file, and a cheat still spends at each relay within the lag.
With a home, the registrar hears of sums only at a move. While the old relay is silent the truth is unknown, so payments are rejected. Collecting goes on, and `abandon` ends the wait.

**A day is 24 to 25 hours of blocks,** in hourly sums. Calendar days would need a time zone and clocks that agree between relays, and allow two days' limit around midnight.
A payment is counted in `Payments::add` and taken back where it ends undelivered, so a withdrawn draft and a refund need no rule of their own.

**Earlier customers are found by a census.** Asking at each wallet's next hello would leave sleeping payees with no limit, and would make that hello's offers wait or guess. The census is tied to the registrar's key, so a new book or a new key repeats it with no further state.

**Notes were the hard case.** If the payee's relay refuses them, a trader loses goods that she gave with no coverage. If it takes them all, any purse gets round a suspension. So a notice says whether it is a note.
Her wallet keeps what she accepts within her limit, her relay keeps letters within it, and the two together cannot pass twice the limit. After a suspension she has a day from when she was told.

**A deposit over the limit must not block a top-up,** as both ride in one splice. So the wallet leaves out the coins that do not fit. It is told of its waiting letters only with a refusal: in the greeting they would count twice a moment later, and keep a fitting coin out.

**A scripted test found a race.** Two openings at once, at two relays, each passed with a full balance: the first relay had said "nothing here" while its offer was still unsigned. A relay that loses a wallet now ends such a session.

**A letter's kind is decided before its key is filled in.** At first any notice with a key counted as following its payee, and was exempt. A busy leader opens notices ahead and supplies that key too, so under load no letter would have been judged.

**Measured** with a debug build on a busy machine, with passes turned on from outside as the script began, and limits that nobody reached.
- Under faults: 200 phones on three relays for 70 s, with every kind of fault but partitions, and the registrar killed every 20 s. All 200 got a pass, 706 payments were delivered, and the audit was clean. That was one run.
- CPU, by `cpu_per_payment.py` on the shape `steady`, without the registrar's own: 1.5% more (0.7% and 2.4%) than a network that took the same new directory with passes off.
  Against one whose directory did not change, it was 2.6% more (3.0% and 2.2%), and the towers, which know no pass, rose most. The method is good to 3%, so it neither shows nor refutes the bound of 2%. The median wait to be paid differed by 2 ms at most.
