# Penalties ignore the going rate at first

**Problem.** In a mass breach the mempool is full of our own penalties, so the going rate is our bid
plus one. Following it would replace every waiting penalty at every block, confirm none sooner, and
spend the budgets. This was reasoned from the mempool's rule, not observed.

**Options.** A schedule by time alone cannot answer a flood until late in the window. Following the
rate at once bids against ourselves. A tower cannot tell whose transactions set the rate.

**Chosen.** Penalties ignore the rate for a quarter of the window, or 32 blocks if that is sooner: 50,000
breaches need 25 blocks of 2,000 slots. Claims have windows as short as 5 blocks, so they follow it at once,
and start at twice a penalty's rate to outrank them. The rate is rounded up to a power of two, so that towers
that asked at different moments mostly agree. The price is that a penalty under a flood waits up to 32 blocks.

In tests, 40 breaches with 4 slots a block and three towers each confirm in 10 blocks with no
replacement. A budget of 12,000 buys a plain penalty a rate of 61, and beats a flood at 50.
