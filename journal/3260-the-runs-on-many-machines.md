# The release's runs on many machines

## 100 relays against 40

**The question.** Do 100 relays carry 12,000 payments a second with none missed, a p99 within a tenth of that at 40 relays, and CPU within a quarter?

One machine cannot answer it. At a fiftieth of the rate the 100 relays and 150 towers already fill eight cores, and the full rate needs 60 to 90 cores of servers by the
[last full-size run](3000-the-first-full-size-run.md). That run's machines lost up to 39% to other tenants and 1.3 cores each to their tunnels, and a starved run would measure only that.
So each five relays get a server of 8 cores: 20 servers against 8, with 10 and 4 machines of phones.
