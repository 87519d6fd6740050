# A wire that can grow

**Problem.** Every release from 0.2.0 to 0.6.0 raised the wire's version, and versions refuse each other. Postcard has no tags or
lengths, so a reader cannot skip what it does not know. Links of 8 kbit/s have no bytes to spare.

| option | cost | verdict |
| --- | --- | --- |
| A tag and a length for every field | About 2 bytes a field, by calculation, and new types for every message | Not built |
| A length before every message | 1 to 3 bytes a message, by calculation, for ever | Not built |
| Today's messages stay bare, and later ones are wrapped | Nothing today, and 3 or 4 bytes for a later message | Chosen |

Every reader knows all of today's messages, so their lengths would tell it nothing. The mark of a wrapped message is `80 00`, a
longer form of the integer 0, which postcard never writes. A reserved variant would have been a byte shorter, but a tower's answer is a struct and has no variants.

**Bytes,** from the published vectors before and after: a hello has 1 more, and a directory 5 more. No other message and no invoice has changed.
A session that uses a feature has 2 more in its greeting. The simulated flows and flights passed unchanged, those on narrow links too.

**Servers exchange no feature bits.** The first design had them in every hello. But a feature between servers needs all of them, and all three
replicas of a relay, so a link's two ends cannot decide it. The signed directory does: `deploy` asks every node before it signs, and a
node refuses to start with a feature on that its release lacks. Only phones differ for long, so only their hellos and greetings have bits.

**The directory** ends in opaque bytes, which are hex in its file. Signing and passing on the raw bytes would have served on the wire, but
a wallet is also handed the TOML file, whose unknown keys it could not encode again to check the signature.

**The towers' wrapping key** had the version in it, so that an old tower would not vouch for a record that it could not read. It now has a
new purpose string, which shuts out towers of 0.6.2 and earlier. A later kind of record must wait for its feature to be on.

**Two tests changed.** `strangers_lose_their_connections_while_honest_phones_pay` expected the chain to hang up on bytes after a request, which it
now skips. It now follows that request with one of no kind, and `a_later_releases_request_is_refused_and_its_further_fields_are_skipped` guards the new rule.
`a_sleeper_is_paid_after_all_its_relays_and_towers_are_replaced` now hands the wallet its directory, as no server that it knows is left to do so.

**A required feature** stops only new payments. Refusing the session would have left an outdated wallet a close on chain, with its
window and fees, and would have refunded what it is owed.
