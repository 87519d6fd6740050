# A review of the promise check

Each file was compared, as a syntax tree, with the check that 0.4.0 failed. No judge has a new excuse, but for the rule of the cutoff.

**That rule was too loose.** It let any payment finish past the cutoff if earlier wakes had three round trips. So it passed a payee that ignored a
letter for a long wake and claimed it afresh later, and one whose round trips ended past the cutoff. Both are now planted in `reveals`. The rule of
journal 550 misses both, and the new one finds them. A later finish now needs both of these:

- Three whole round trips with the relay up, after the payment could have been locked, and before the cutoff's block ended.
- No earlier wake with time for a whole claim (four round trips and two blocks), on a clean link and with every service up.

It is still no proof of a reveal: a history has none, and tower acknowledgements are written only for breaches. A wake that ends between the two
bounds passes. An honest claim that a top-up or a backlog has delayed can be reported, which errs on the strict side.

**The check could not judge a record with no faults.** A `zip` had been made strict for the linter, so `past-cutoff` and `narrow-backlog` gave no verdict.
The default parts all have faults, and were not affected.

| program, seed 1 | `past-cutoff` | `cutoff` | `reveals` | `day` |
| --- | --- | --- | --- | --- |
| 0.4.0 | Paid past the cutoff | 60 paid past the cutoff | All 144 paid, as its claim is shorter | Not run |
| 2fa2a90 | Refunded | P3 held | 48 refunded, 96 paid | P3 held |

Both also showed closed payers' waits (P1), and 0.4.0 its long expiries in a stall (P10).

**What failed.** My first two lies went to a payee whose relay was down. One was then missed, and the old rule found the other for the wrong reason.
