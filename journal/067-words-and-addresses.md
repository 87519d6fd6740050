# Words, addresses, and the commands around them

**Problem.** The wallet's logic could splice, move and restore, but no command reached it. A seed was 32 random
bytes that nobody could write down, and what a close paid out could not be spent.

**Words.** Twelve BIP 39 words. The file stores the words and derives the seed at each start, so the two cannot
disagree. Their checksum has only 4 bits, so one wrong but real word in 16 passes and names a wallet that no relay
knows. `restore` then removes the file that it made: otherwise the second try would be refused with "exists already".
The words come only from standard input, as arguments end up in shell histories and process lists.

**Addresses.** The coin key is the Taproot output key as it is, with the regtest prefix. A real chain's address is
refused, since the money would look sent.

**Who looks for deposits.** `deposit`, `restore`, and the `sync` of a wallet that has left. At first only
`deposit` did, and a wallet that had left to its own address showed a balance of 0. Looking in every `sync` would add a chain query to each wake of each
phone, and make an ordinary sync depend on the chain.

**`leave` with no address** pays the wallet's own address. The channel's payout key was the other choice: the wallet
would have counted that coin by itself, but the key changes with a splice, and the user never sees it.

**What running it showed.** Of the 17 command tests, 4 failed on the new logic. Three expected the old behaviour (a
wallet that stays closed, the old wording for an old copy); one lost a port to another process while its cluster
was down, and now reserves the ports. My first restore test was wrong, not the wallet: the payee had collected the
"held" payment during her own `pay`. From reading, not from a failure: a restore that starts afresh adds its payments
again under new numbers, which the store's unique order id would have refused.
