# A refilled tower lacked the newest claims

**Found by** an independent test on real processes.

**How it showed.** Payees lost coverage in mid-claim as their relay's leader died. The four towers were replaced in turn, each once the last said `is_refilled`, which took 3 s in all. Six or seven of 15 payers were charged, and their payees never paid.

**Cause.** A claim record with no key is in no summary, and is offered to mates only once it has stood for 5 s. So a new tower had caught up with every summary, and lacked it.
[10400](10400-a-preimage-waits-for-its-commit.md) ends the tested case, but a relay that lies would still have kept the preimage.

**Fix.** When a mate's link opens, a tower notes the records with no key that it has then, as its *arrears*, and offers them again. Its listings say that more is to come until each is settled:

- The mate has replied with anything but `NotNow`, to an offer that left after the link had opened. An earlier reply may be from the disk that is gone.
- Or the record has got its key or its penalty record, which the same listing reports as growth.
- Or the chain has shown that its commitment can never confirm.

Later records do not count, so a busy tower is done too. Each of those has its own quorum, and the next replacement waits for it in turn.

**Not chosen.** The mate could list those records, and the new tower check its own disk. That takes a new message, paging, and polling for junk that is dropped meanwhile.
A tower already takes its mate's word that a listing has ended. Forgetting who holds or has missed a record at each new link would weaken the rule of second copies.

**Tests.** `rules/refills.rs` replaces every tower of groups of three, four and five, puts an offer off, and keeps a mate busy. All three failed without the fix.

**Cost.** While a claim is stalled, a refill takes up to 5 s more, or 30 s if the new tower has yet to read the chain and no other mate opens the record. No message or format changes.
