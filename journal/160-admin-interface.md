# The admin interface, and finding a payment

**Problem.** An operator had logs and one `stats.json`. `relays` parsed log lines to learn what a relay had left, and `up` to learn
that a replica had recovered. 180 nodes share a machine in the largest run, and a relay's one logic thread is its limit.

**Pull, not publish.** A snapshot each second would wake every idle node. The server instead sends a question to the driver, which answers between
two turns. Nothing runs until somebody asks. A scrape of an idle leader took 95 to 117 µs of CPU in all its threads (three times 1,000, load 120).

**Held payments by expiry.** Walking the table grows with payments. Scanning the replica's store on another thread spares the logic thread, but
reads every record at each scrape. So the relay keeps totals by expiry height and by spans of 256 heights, changed where a payment becomes
undecided and where it ends. A report reads under 1,200 entries. Only this option was built.

**No config needed.** A fixed default port cannot serve 180 nodes, and old configs have no token. A node takes a free loopback port and a
random token, and leaves both in its data folder, as Bitcoin Core does with its cookie. Old folders and the lab needed no change.
The interface only reads, so a token that is overheard costs privacy and no money. Each node has its own, so one host cannot read the others.

**The id is the wrong key.** The number that a wallet showed is its idempotency key, and never leaves the phone. Sending it would let an app's
order numbers reach relays. Both wallets and both relays already know the hash, so its first 8 bytes are the *reference*: short
enough to read out, and found by a range query. Answers leave out phones and channels, since one operator runs both relays and could otherwise hand support who paid whom.

**After the end.** A relay deletes a payment once the payer has seen the outcome, which is often before the payee complains.

| option | why not |
| --- | --- |
| A replicated table | One more write and one more delete for each payment, on three disks, for something that nothing depends on |
| A ring in the leader's memory | Gone at each failover, which is when people ask |
| **16 bytes appended to a local file, after the commit** | Chosen. Lost with that disk. With both 256 MiB files full and cached, a search took 0.3 s |

A trace also waits for the commit of what it read, so a leader that is being deposed cannot report an outcome that will not stand.

**Alerts.** Each of the 18 was made to fire in Prometheus 2.42 against live nodes, with the rules as shipped. That found two faults which `promtool` did not:
the histogram's last bucket was `f64::MAX` and not `+Inf`, so every quantile was NaN; and `increase()` cannot see a refund in doubt that is
already in a new leader's first sample, which is the usual case (found while planning that drill). My first try at a stuck lock stopped the towers, and nothing
was forwarded: a phone does not release without them. Full towers do it. With 500 ms blocks `ChainLag` fired falsely once, from the skew between scrapes.
`promtool check metrics` reports the counters as lacking help, because it reads OpenMetrics as the older format.
