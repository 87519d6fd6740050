# One address could keep all others out of a listener

Bug: K27's bounds, from the list of known bugs. Partly fixed.

**Showed.** Keys are free, so one client could take all of a relay's or a tower's 17,000 seats, and every phone got `Busy`. By filling the shared memory it could end
any slow transfer. At the chain, each of its new connections ended somebody else's.

**Fix.** All four bounds now know who holds what (`Holdings`). When one is reached, the source that holds the most makes room, if it has over a sixteenth.
A source is an IPv4 address or an IPv6 /48. A datagram's address may be false, so its hello turns nobody out, and its seat counts for an address only once that is proved.

**Dropped on paper.** A fixed limit for each address refuses phones behind one carrier's address while there is room. Always picking the largest source lets a client with many
addresses turn out phones that share one, which nobody could do before.

**Tests.** `an_address_that_has_filled_a_listener`, `seats_that_were_taken_by_datagram`, `a_slow_frame_outlasts`, `one_source_turns_out_only_its_own`, `a_slow_request_outlasts`.

**Cost.** None in format. In a full listener, the newest phones of an address with over 1,062 seats lose them to other addresses.

**Left, by reading.** A client with 16 addresses, or with its victim's, can do as before. Only room is shared by source, and not time: handshakes are taken in order,
and a tower serves all direct phones as one party.
