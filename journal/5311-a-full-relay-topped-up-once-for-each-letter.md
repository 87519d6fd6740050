# A full relay topped up once for each letter

An independent test of [the cover](5300-one-cover-for-all-that-is-saved.md) found it. One phone paid a sleeper all that its relay had free. Another payee then got 21 of 30 small payments in 70 s, at one splice each.

**Cause.** A top-up for peers' letters was a part of the intake, and that was 0.

**Fix.** It may take an eighth of the means, as that money comes back on the trunk. Payments between a relay's own phones also leave 1/32 of their room for small letters.

**Test.** `a_relay_that_is_full_still_makes_room`.

**Cost.** If that payee sleeps before it claims, the sleeper's payment can wait until it does.
