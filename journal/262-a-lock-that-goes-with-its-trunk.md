# A lock that goes with its trunk

Seeds 4008463 and 4095695 missed promise 3 on f5a321b. In both, a reorg made a trunk void while a lock
stood on it. The payer's relay treated that as a breach: the payee might have been paid, so the payment
stayed *forwarded* until its expiry. The payee's relay had no claim lock left, and released it again
every 600 ms. Each release was refused, as only a *held* payment takes one. No money was lost.

| Option | Verdict |
| --- | --- |
| Back to *held* as soon as the trunk is void | A claim lock may still stand. Its preimage would find a held payment, which is then refunded too |
| A new message that gives the lock up | It needs an outbox errand and a stored field, to say what a release says already |
| Take the next release as giving the lock up | Chosen. A relay releases only while it has no lock upstream and no claim lock |

A repeated release can be older than the lock, if the link stalls until the void is final. With no
guard a script showed the payee's claim never being received. So a release counts only after the peer's
`Sync` has dropped every closing trunk. That script at first passed without the guard: it stalled the
link for 1.5 s, and a block took 2.

The record does not tell a void trunk from a breached one, and both go the same way. By R11 the penalty
makes the victim whole with all its locks returned, so it pays once. The breached case is not scripted.

Both tests are in `crates/sim/tests/flows/reorgs.rs`, and each fails with its rule taken out. Both seeds now
deliver the payments, and 2,000 others had no finding. No check was changed.

Left, from reading:

- If the payee moves before it releases again, its old relay sends no release. The payment is then
  refunded in doubt at its expiry, as in journal 254.
- If a void trunk's funding confirms after all, the old lock stands again and the payee's relay can take
  it too. The payer's relay loses that, as it can lose all that crossed such a trunk.

Seed 4086185 is journal 254's unfixed kind. The payee moved at block 37, while the link between the
relays was down, so its old relay could not give the lock back. The trunk closed with it at block 44.
