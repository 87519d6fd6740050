# A padded twin took an honest child's place

Bug: transactions 1 and 2, chain 1 (a way round their fix)

An anchor takes any witness, and a witness changes no txid. A cheat cycled a fee child out, and offered it again with 30 kB on the anchor.
The twin erased the kept copy, paid too little for a flood, and made each honest offer a "known txid". A twin that came first did the same.

**Fix.** Of two witnesses for one txid the lighter counts, in the mempool and among what was replaced. Its scripts are checked first.
Refusing a witness on an anchor, as Bitcoin's nodes do, would leave a lock's receiver, who can sign another's transaction by its own leaf.

**Tests.** `a_padded_twin_…`, two, on the ledger. **Costs.** One more script check when a lighter twin comes.
