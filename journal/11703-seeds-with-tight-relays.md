# Seeds with tight relays

A fifth of the random seeds give a relay limited funds, and then 4,000,000, so the check of entry 10200 seldom met a full relay. `tallyfern-sim --tight` plays any seed with 1,000,000 to 4,000,000, little room, and payments of up to 200,000. It leaves the seed's other choices as they are.

One of its first 700 seeds failed, 710000080. A payee had vanished while the relay proposed to settle 715,000 of her own payments, and the relay counted the room that this would give her. The check counts only signed states. She was paid in the end, as she must sign that state before she collects. But the check stays as it is, and the relay now takes the lower of the two states' room.
