# The last full-size run of 0.9.0

**The question.** [The third run](9660-the-takeover-and-the-brake-at-full-size.md) fell where one machine led seven relays. Since then leaders go home sooner, a lost site leaves five on each machine,
a leader sits out its partner's silence, and waiting phones dial less. None of that has met a real machine's limit on packets, which one machine cannot give to twelve hosts.
Does the network now stand, with a clean audit, and what are the release's figures? It takes the machines of [the first run](9460-where-the-time-goes-at-full-size.md), which the target names.
