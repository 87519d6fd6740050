# A busy channel filled its quota at the towers

**Found by** an independent test of the limits of size, on real processes.

**How it showed.** With `max_ticket_mib = 1`, a till's payment 1,200 stayed held, and the till could no longer pay or withdraw. The default lasts 17 days for a till that claims in every round trip.

**Cause.** A relay renewed a channel only by its age, and only while it was idle. It does not know the towers' quota. At the first `Full` it is too late, as a splice needs the claim ended and the old state covered, and both take records.

**Fix.**

- With each upload for a channel that has used half of its quota, a tower tells the relay so. The relay believes two towers of one group.
- At half it brings the channel to rest and renews it, however busy it is, unless fees, its coins or its loss bound are against that.
- At seven eighths nothing is against it: the splice is paid from the reserve if need be, and no claim or payment starts until it is signed.
- A channel that is over its quota may still draw on its grant. So one that 0.9.0 left full, or whose quota was lowered, ends its claim and is renewed.

The relay does all this, so apps of 0.9.0 gain too. A relay that will not renew is a relay that refuses service, and the phone can close, which takes no record.

**Not chosen.** The relay first kept the towers' word in the session, and a phone that dialled again after each invitation claimed on past its quota.
A fixed number of states cannot follow the quota, which each operator sets. With no quota for earned records, a channel whose phone refuses each splice would have no bound.
Diaries are told their room in the attestation's count, which records already use, and which only the phone can check.

**Tests.** `flows::renewals::busy` has a till that is never idle, a channel that is over its quota already, and a phone that answers no invitation. All three failed without the fix.

**Cost.** A busy till waits about three blocks, once for each 512 MiB of records. A channel with no grant that is full already must close, or wait for a larger quota.
