# A claim on a held payment waits for the tip

**Problem.** After a reorg, a claim can reach a payment that is held again (journal 268). If the read of the tip failed, the payer's relay
answered "await the token", which ends the asking, and then refunded plainly, which brings no token. Two scripted runs left the payee
pending and the payer refunded.

**Choice.** While the payment is held, the claim gets no answer and is judged again at each read. A new leader gets it again, as its errand is
unanswered. If the payment is refunded meanwhile, that is in doubt, so the payee gets the token and hands the money back. The gate of R21 and R22 is
unchanged. A lying peer with the preimage gains only the token of a payment that was refunded.

**Not built.** Having the payee's relay ask again on a timer would mend the first run, and not one in which the chain returns after the cutoff.

**Still open.** Relays that stay apart until the cutoff, as in journal 268.
