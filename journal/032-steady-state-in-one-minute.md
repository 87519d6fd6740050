# A steady state in a one-minute script

**Problem.** With hourly wakes, a payment waits half an hour on average. A one-minute script that starts
empty delivers little but the merchants' share, and measures the drain rather than the system.

All figures are for 10,000 phones and 400 payments/s, played by an ideal system with no delay.

| option | held at the start | delivered/s in scripted time |
| --- | --- | --- |
| Start empty (one seed) | 0 | 133 |
| The whole steady state (on paper) | about 450,000 | about 400 |
| The steady state of just the phones that wake (three seeds) | 15,685; 14,375; 14,920 | 394; 372; 380 |

**Chosen.** The last. Each phone that wakes gets what would have piled up since it fell asleep, so a
wake brings a batch of the true size, and set-up locks a thirtieth of the payments. `--held` adds the
rest where memory is what is being measured. Paying only phones that are about to wake was not built:
it needs no set-up, but it ties a batch's size to the look-ahead rather than to the time asleep.

A storm's phones get their backlog too, so a storm delivers faster than `--rate`. About as many
payments as were held at the start are left for the drain.
